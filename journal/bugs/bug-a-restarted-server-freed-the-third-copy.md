# A restarted server freed its copy before there was another

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: if even the changes do not fit beside the old copy, and no other server has room, the tablet does not settle until there is room

One slot took 55% of a server's memory, and a quarter of its keys were deleted while that server was restarted. The others could no longer tell it just the changes, so it freed its loaded copy at the first chunk of a whole one. Two crashes then lost the slot.

Loaded copies were kept only in a recovery, though a clean stop is none of the two crashes. Now a member also keeps the copy of a clean stop while fewer than three members are complete. It reports that it lacks memory, and the coordinator gives the tablet to a server that has room.

`story/a-restarted-server-keeps-the-third-copy` fails with `disk.heir_makes_way` planted.

**The rest.** That first fix still freed the copy after 10 s, if no server had taken the tablet. But the copy is the third only together with the writes that it missed, and whoever has those can send just the changes: its stand-in.
The member had never asked it, since it prefers complete donors. It now asks every live holder, and frees the copy only if none has the changes. The timer is gone.

`story/a-restarted-server-that-nobody-replaces-keeps-the-third-copy` failed without that, with the slot whole on two servers. Changes that do not fit are [another bug](bug-catching-up-a-large-slot-fills-the-server.md), which loses nothing.
