# Cancelling a move of a large slot to three new servers is overtaken for lack of memory

- Row: H9
- State: partly fixed
- Found by: an independent model tester
- Cost: with a disk and no room for a second copy, a shard merges up to 16 MiB of changes in one turn. A slot that does not fit is asked of every donor before it is put off. Neither was measured.

One slot took 55% of its servers' memory, and was being moved with `--new-backups`. The move was cancelled after 3 MB had been rewritten. With no fault, it ended as
`overtaken: s5 has run out of memory`, and the slot went to other servers. With disks, some servers filled up, and the slot was not at rest 30 s later. No data was lost.

It had four causes.

- The new members are incomplete and had no horizon, so their sweeps counted as sweeps of the whole slot, and were put off. But an incomplete copy keeps every tombstone, so it now sends only what is newer than its `since` to a filler whose old copy reaches that far.
- The first old member to be complete again has no horizon, and the other two preferred it as their donor. A slot that does not fit is now asked of every donor before it is said to lack room.
  An earlier attempt mended only the first cause, and real processes were still overtaken.
- Changes of more than an eighth of the slot waited half a second, and the coordinator replaces a filler that has lacked memory for a second. They now go on while they could double and still leave an eighth of the budget free.
  And a slot that had been admitted for its changes stayed admitted when a new epoch began its sweep again, whole, at another donor. It is now admitted afresh if it cannot fit.
- With a disk, the old copy is not absorbed until two members are complete, since the disk loses it for a while. Until then the changes are now folded into it, up to 16 MiB.

`a-large-slot-comes-back-from-new-backups` and `a-large-slot-with-disks-comes-back-from-new-backups` fail without the fix.

**What is left.** With disks, a slot that took more than 16 MiB of writes during the move still does not come back. To absorb on all three old members at once would leave it on no disk.
`tests/known/test_memory.py::test_a_cancelled_move_of_a_large_slot_to_new_backups_goes_back` shows that. Let such a move finish, and then move the slot back.

[Thinning](bug-a-restarted-server-has-no-room-for-its-changes.md) does not help here, for the same reason: with all three old copies thinned, a power cut before the later writes are synced would leave no state to go back to.
