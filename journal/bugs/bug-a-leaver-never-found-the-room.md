# A server never exited after SIGTERM, though there was room

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: a SIGTERM may take the others' room to serve, as a repair does, so in a cluster that only just fits writes can get `OOM` where the server used to stay; not measured

Six servers were 70% full, and the status said that a crash could be repaired. One got SIGTERM, handed over all its tablets but one, and never exited. `gimbal drain` was refused.

Both placed only whole tablets, greedily, and below 90%. A repair splits a copy, has other copies make room, and goes beyond 90% if everything then fits.

A departure now has no placement of its own for that case. If all copies fit on the servers that stay, it seats a server as a repair would, and the repair's mechanisms do the rest.
We did not choose to halve the tablet there, as the tester suggested: that would still have hung between 90% and full, until a kill started the very same repair.

A drain can be refused, so it keeps to 90%. It now takes parts of a tablet. If all the room is on servers that have the tablet, or share a machine with those, others pass them copies first.
It is accepted if all copies fit with room to spare for the largest slot. A drain or a departure that still cannot go on is named in the status's `obstacles`.

**What failed.** At first any drain was split. In seed 228 of `swarm-sigterm-memory` a departure that could not end filled the others with ever smaller parts, and the judge found a tablet flapping. Only one that can end is split now.

These failed before: `story/a-leaver-splits-what-fits-nowhere-whole`, `story/a-leaver-takes-the-room-that-a-repair-would`, `story/a-drain-splits-what-fits-nowhere-whole`,
`Drains.SplitATabletThatFitsNowhereWhole` and `Drains.MakeRoomIfAllOfItIsOnServersThatHaveTheTablet`. `Drains.TheStatusSaysWhyALeaverStays` checks the message.
