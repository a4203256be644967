# A shutdown during a recovery succeeded, and the restart needed an operator

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: such a shutdown is now refused without `--force`

`gimbal shutdown` exited with 0 while `gimbal recover` was still running. After the restart the slots answered `CLUSTERDOWN` until `recover` was run again. Nothing was lost.

Only a recovery's decider may skip a gap, and a restarted server does not inherit that part. The shutdown did not look for an unfinished decider.

It is now refused until every decider has finished, and says why. The story `a-shutdown-awaits-the-end-of-a-recovery` shows it.
