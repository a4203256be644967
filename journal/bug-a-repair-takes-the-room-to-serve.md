# A server may refuse writes for a repair that cannot end

- Row: none
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

Seed 3005214 of `swarm-sigterm-memory` at 3e19b13, one of 11,000, found a tablet that answered `OOM` while a repair waited.

We did not examine that run, but the bug that it suggested is real. A server that can finish all its own fills [gives up its room to serve](reserving-room-for-copies.md) after 5 s, even if the repair as a whole cannot end.
If those fills take it to its limit, its tablets refuse writes. That breaks the promise that such a repair leaves room for writes. `gimbal-sim --cases known/a-repair-that-cannot-end-leaves-every-server-room` shows it.

Only the coordinator knows whether the cluster has the memory for all its copies. A fix must put that into the map, for the servers to read before they give up their room. It has not been tried.

The swarm's judge, `HasARightlyFullMember`, excused any full member once any server had been nearly full. It now excuses a full member with a waiting fill only if that server was nearly full before the fault, or if,
besides the old condition, the cluster has the memory for all its copies. Without that last exception, seed 263 of `swarm-memory` blamed a repair that could end.

An independent tester found a plainer way there. Five servers were 86% full, and one crashed. One pass of overwrites of the same size took the other four to 98.4%, and every write then got `OOM`.
The likely cause is that a copy which waits for memory is a member, and stores every new write. `tests/known/scripts/overwrites_fill_a_waiting_filler.py` shows it. No fix has been tried.
