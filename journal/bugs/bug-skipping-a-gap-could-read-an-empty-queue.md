# Skipping a gap could read an empty queue

- Row: none
- State: fixed
- Found by: an independent model tester, by reading
- Cost: none

After a decider has skipped a gap, `BulkPuller::GiveUp` moves the slot from the front of the fill's queue to its back. A slot that has begun to fold into the decider's own older copy is not queued, so the queue could be empty.
It now checks that. The crash was never seen, and there is no test.
