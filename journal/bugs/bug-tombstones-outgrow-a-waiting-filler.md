# Deletions take a filler that has no room past its memory

- Row: H17
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: a move keeps more memory reserved while its keys are deleted. A full server may pull a 32nd of its budget beyond its limit, to finish a copy that is mostly tombstones.

After two crashes in a full cluster, deleting long keys took a survivor to 1.56 times its `--memory`.

A deletion counts as free, but a copy that lacks the key frees nothing, and keeps a tombstone until it is complete. To charge the tombstones would refuse deletions, which are the way out of a full cluster.

**What we tried.** When the tombstones of fills that lacked memory took a 64th of a full server, their slots started again with an empty copy. That kept the memory within its limit, but [lost acknowledged writes](bug-fillers-threw-acknowledged-writes-away.md), so it was undone.

**What is mended.** A move that had its reservation lost it, because tombstones counted as a part of the copy that had arrived. Clients then filled the target, and further deletions took it to 1.17 times its `--memory`.
A granted reservation no longer shrinks for tombstones, and the same run ended at 0.96. `a-move-keeps-the-room-for-its-tombstones` fails without that.

And the memory never came back: a server that was past its limit pulled nothing, so it could not finish even a copy of which nothing was left. A copy whose tombstones outweigh what it lacks now goes on, one slot at a time,
on a small overdraft that each complete slot pays back. The run that had stayed at 1.56 times `--memory` ended at 1.055. `a-full-filler-gets-rid-of-its-tombstones` fails without that.

**What was left then.** Until the tombstones outweigh the rest, which is when about half of what the filler waits for has been deleted, they still take it past its limit. So they do in a slot whose rest is larger than the overdraft.
`tests/known/test_memory.py::test_deletions_leave_a_waiting_filler_within_its_memory` showed the first, by deleting four keys in ten, which ended at 1.25 times `--memory`.

Three promises meet here: a deletion is on three servers, it is never refused, and memory has a limit. A full filler can keep only two of them. Tombstones that held a hash of the key would make the excess far smaller for long keys,
but they need a new format for peers and for files, and were not built.

While no member is complete, the overdraft also needs tombstones for half of the donor's size, since it [took a server past its budget](bug-donors-hold-what-their-fills-need.md) otherwise.
A move with a `--max-rate` could fill even an empty server with tombstones, which [is partly fixed](bug-a-capped-move-filled-its-target-with-tombstones.md).

## A bound

An independent model tester of crashes then made such a filler abort, when its tombstones had used up its region's addresses. They now have [a bound](../a-bound-on-tombstones.md).

Without disks, a filler gives them up if the members that it replaces have crashed. The tester's server of 64 MiB now has 67 to 69 MiB resident after 1.2 GB of keys are deleted.
The tests are `deletions-leave-a-waiting-filler-within-its-memory`, and the process test above, which keeps its mark only where the witness is killed.

**What is left.** In every other case the tombstones are a part of the third copy, and stay. They stop at 32 MiB or a 32nd past the budget (`tombstones-that-must-stay-have-a-bound`), where the tablet refuses deletions too, and expires nothing.
That breaks the promise that a stored key can always be deleted, as `known/an-overrun-filler-stops-no-deletion` shows. No design can keep all three promises there.

## At the limit

The limit refused every deletion, also of keys that the filler holds, which would have given it memory back. Those are now admitted (`an-overrun-filler-lets-its-own-keys-be-deleted`).
A crash without a witness is [among the other cases again](bug-reset-connections-passed-for-a-crash.md).

We looked for a way to admit the rest, and built none of these:

| option | why not |
|---|---|
| No limit, as in 0.2.0 | The server aborts or is killed, and takes its complete copies of other tablets with it. |
| Give the tombstones up at the limit, whoever is missing | Two crashes then lose acknowledged writes. |
| Give them up with disks, after a witnessed death | `WAITAOF` has counted the dead server's disk and the filler's as one copy. |
| Store a 128-bit digest in place of a long key | It would pass every test here, since their keys are long. A key of 30 bytes gains next to nothing, and 0.2.0 cannot read such records. |
| Keep 8 bytes for each key beside the store | The limit would be several times further off. But the filler cannot name those keys to others, so it would need a new exchange that patches the missing member's copy, and a place on the disk. |

## Deletions that only outran the filler

The process test that deletes nine keys in ten, with no witness, failed in 3 runs of 12 on a crowded machine, at 1.107 to 1.118 of the budget. In each of those, over 3,500 deletions had got `OOM`, and the keys that were left were then copied.
Nothing needed refusing there: the tombstones outweighed the rest, so the copies were about to end and free them. The client had only reached the limit first.

Such deletions now wait, as writes do for [a move that their tombstones outrun](bug-a-capped-move-filled-its-target-with-tombstones.md). An overrun server says that it expects room while such a fill gets on.
It also says so for the first second, since it learns that a copy ends smaller only with the next size that it hears. So where no copy can end, the refusal comes a second later than it did. A read of an expired key does not wait.

`deletions-wait-for-a-filler-that-they-outrun` and `deletions-wait-for-a-filler-to-hear-its-size` got `OOM` before. The process test is a plain one again: in 36 runs of its load no deletion was refused, and none ended above 1.06. No tombstone is given up for this.
