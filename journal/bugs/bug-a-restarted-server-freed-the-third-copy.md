# A restarted server freed its copy before there was another

- Row: none
- State: partly fixed
- Found by: an independent model tester of moves
- Cost: such a tablet goes to another server; where none has room, the restart ends 10 s later

One slot took 55% of a server's memory, and a quarter of its keys were deleted while that server was restarted. The others could no longer tell it just the changes, so it freed its loaded copy at the first chunk of a whole one. Two crashes then lost the slot.

Loaded copies were kept only in a recovery, though a clean stop is none of the two crashes. Now a member also keeps the copy of a clean stop while fewer than three members are complete. It reports that it lacks memory, and the coordinator gives the tablet to a server that has room.

`story/a-restarted-server-keeps-the-third-copy` fails with `disk.heir_makes_way` planted.

**What is left.** If no server has taken the tablet after 10 s, the member still frees its copy, and the slot is on two servers while it is pulled. To wait for ever would leave a full cluster unrepaired after every restart that outlasts its tombstones.
A whole fix would refill the old copy in place. That needs a sweep that also names the keys which are gone, and was not built.
