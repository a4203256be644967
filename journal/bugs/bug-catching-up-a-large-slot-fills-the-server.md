# Catching up a large slot filled the server for good

- Row: H9
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: with a disk, a slot that is caught up in place is on two disks until it has been saved again; while its records move, the server cannot be a donor of its older keys

A server that was 55% full of one slot missed 3 MB of writes to it, in a pause or in a move that was then cancelled. It pulled the whole slot beside its old copy, ran out of memory half way, and refused writes from then on.

Changes were folded into the old copy in one turn, and so only up to 2 MiB. And a slot that did not fit was tried anyway, in case the new copy was the smaller.

Larger changes now go the other way round: the old copy leaves the table, and its records move into the new one in slices, each of which frees what it takes. Reads look in both meanwhile. Folding into the old copy in slices was considered and dropped, since
that copy, and its image on the disk, would for a while hold later writes than it claims to. A slot that must come whole is no longer tried if its donor says that it is too large.

The stories are `a-member-catches-up-a-large-slot-in-place`, the same with a disk, and `a-slot-that-cannot-fit-beside-its-old-copy-is-not-begun`.

If the others had given up their horizon, a slot that fitted neither beside its old copy nor on another server stayed at two complete copies. But the member's replacement has just what it missed, with every tombstone,
and [now sends that](bug-a-large-slot-does-not-come-back-from-new-backups.md). `a-member-that-missed-many-deletions-gets-them-from-its-replacement` fails without it.

A tester found that a member that was paused again while it caught up still pulled the whole slot. The interrupted fill had left an unfinished copy above the complete one, and only the very next copy was looked at.
The complete one is now used, and gives the slot's size, whatever such copies lie in between. The new copy has all their writes by then, so a fold frees them. The four stories `an-interrupted-catch-up-*` fail without that.
Unfinished copies that were loaded from a disk are not passed over.

Seed 10477 of `swarm-memory` did not heal: two returning members of a full cluster never finished 15 slots. It passes since this change and those that came with it. We did not check which of them mended it.

**What is left.** The slot still stays at two complete copies, until data is deleted or a server is added, if the changes alone do not fit beside its old copy and no other server has room.
A replacement's changes stop where a 16th of the budget is left for writes (`changes-that-do-not-fit-leave-room-for-writes`); a complete member's do not. The part that has come is not given back then, nor if clients fill the server while a slot comes whole.

**Since [thinning](bug-a-restarted-server-has-no-room-for-its-changes.md),** overwrites, deletions and short-lived keys take no room, and `test_a_large_slot_heals_after_a_member_missed_many_deletions` has lost its mark.
Only new keys do. The changes come in the order of the donor's log, so they still stop if those come before the deletions that made room for them: `known/new-keys-make-way-for-the-deletions-behind-them`. Sending the tombstones first would mend that.

So it did if the member is stopped and restarted while it catches up, and then gets its changes from its replacement. Its disk has an unfinished copy above the complete one, which is therefore neither folded into nor freed.
`story/a-member-that-is-restarted-while-it-catches-up-ends` showed it, and has passed since the redesign of recovery, with 8 seeds of 8; we did not trace which part of that mended it. We tried freeing that complete copy when the whole slot does not fit beside it, and the story then passed with five seeds.
But until the slot has come again its old writes are in one memory fewer, so two crashes could lose what they now do not. We did not keep it. Folding past the unfinished copy would be the sound fix, and we had no time to check it against recoveries.
