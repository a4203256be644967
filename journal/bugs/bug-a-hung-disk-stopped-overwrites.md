# A hung disk made a full cluster refuse overwrites

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: not measured

With one disk hung, over half of 3,000 overwrites of the same size got `OOM`.

The blocks that wait for the disk count as overhead. They took a full server past its budget, and so took all the leeway for overwrites, which is there to bound their garbage.
The leeway now counts only the overhead for which the data had left room. That covers clients' buffers too.

We did not shorten the backlog when memory is short. A full server's disk would then fall behind at every hiccup, and a power cut would lose more.

The test is `StoreTest.BuffersThatGrowInAFullPoolLeaveTheLeewayForOverwrites`.
