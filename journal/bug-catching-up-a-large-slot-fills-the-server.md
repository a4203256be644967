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

**What is left.** If the others have given up their horizon, a slot that fits neither beside its old copy nor on another server stays at two complete copies until data is deleted or a server is added. And a part is still not given back if the changes alone
do not fit, or if clients fill the server while a slot comes whole. `tests/known/scripts/large_slot_with_many_deletions_stays_at_two_copies.py` shows the first.

Since `swarm-memory` demands healing from a full cluster, it can meet what is left. One of 1,540 seeds failed, 10477, as that change was made: two returning members of a full cluster never finished 15 slots.
One of them had put off a slot that would not fit beside its old copy. We took that for the cause, and did not examine it further.
