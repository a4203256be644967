# A server may refuse writes for a repair that cannot end

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a flag in the map. While the servers are too small for three copies of everything, some tablets that could have had their third copy do not get it.

Seed 3005214 of `swarm-sigterm-memory` at 3e19b13, one of 11,000, found a tablet that answered `OOM` while a repair waited.

We did not examine that run, but the bug that it suggested was real. A server that could finish all its own fills [gave up its room to serve](../reserving-room-for-copies.md) after 5 s, even if the repair as a whole could not end.
If those fills took it to its limit, its tablets refused writes.

Only the coordinator knows whether the cluster has the memory for all its copies, so it now tells the fillers that wait, each second. It goes by the lower of its two estimates, since a repair that is wrongly held back would never end.
A filler forgets that word after a minute. `a-repair-that-cannot-end-leaves-every-server-room` fails without it.

The swarm's judge, `HasARightlyFullMember`, excused any full member once any server had been nearly full. It now excuses a full member with a waiting fill only if that server was nearly full before the fault, or if,
besides the old condition, the cluster has the memory for all its copies. Without that last exception, seed 263 of `swarm-memory` blamed a repair that could end.

An independent model tester found a plainer way there. Five servers were 86% full, and one crashed. One pass of overwrites of the same size took the other four to 98.4%, and every write then got `OOM`.
A copy that waits for memory is a member, and stores every new write. `tests/known/test_memory.py::test_overwrites_go_on_while_a_repair_cannot_end` shows it.

Some of those overwrites must be refused whatever we do. Every acknowledged write is on three servers, so after a whole pass all the data would be, and that takes 107% of the four servers' memory.
That is now [a documented limit](../../docs/installing.md#memory-for-repairs). The rest is [mended](../charging-for-memory.md): such a repair copies nothing, and a key that all three members have can always be overwritten again.
