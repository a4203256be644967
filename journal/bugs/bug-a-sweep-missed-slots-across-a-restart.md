# A scan or `FLUSHALL` of every primary missed slots across a rolling restart

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

**An address now [covers the slots that it has lost](../sweeps-cover-lost-slots.md)**. `test_sweeps_span_a_rolling_restart` shows that. The rest of this entry is about the earlier design, whose tests went with it.

Four primaries were swept. The fifth was restarted and given slots again by `gimbal rebalance`, and was then swept. None gave an error, but the scan missed 1,983 of 20,000 keys, and `FLUSHALL` left 3,003.

[A process that starts without slots](bug-sweeps-missed-slots-that-moved.md) assumes that an earlier one had some. It dropped that assumption as soon as it owned any slot, though not the same ones.
It now keeps it for the ten minutes that a sweep is taken to last. The story `a-restarted-node-fails-a-sweep-though-it-has-slots-again` shows it.
