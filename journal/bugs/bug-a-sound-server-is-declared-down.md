# A server that no fault has hit is now and then declared down

- Row: P27
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: a server of which only some shards are stuck is replaced after 0.7 s, not 0.3 s

That happened in 4 of the review's 61 runs, on a virtual machine whose host was taking some CPU time. In the three that were examined the server was back within 0.1 s. It did not happen
in the 55 runs that the same check finished at d6fe3d6, apart from the run with 5,960 tablets on slow links, which is [another bug](bug-map-reloads-prolonged-a-failover.md).

It happened once more at 2372a99, in the run `full` with seed 250286, on cores that were 86% busy. That run's record shows what the server did. Its first shard answered no client for 0.26 s, while its second had no gap over 0.12 s.
It was heard again 0.1 s after the verdict. The clients' processes often stood still for 0.15 to 0.3 s in that run, so the thread had most likely lost its core, though the record cannot prove that.

A server was as silent as its most silent shard. But while another of its shards reports, neither its process nor its machine has died. It now gets the 0.4 s of grace that an unsteady network gives,
which the 2 s allow for, and which does not add to any other grace. `Crowd.AShardThatHasLostItsCoreIsWaitedForWhileAnotherReports` fails without that. We did not measure how much rarer it makes the false verdicts.

**What is left.** If all of a server's threads stand still for 0.3 s, nothing tells it from a machine that has lost power. Waiting longer for all of those would make each real loss cost 0.4 s more; `--grace-ms` offers that trade.
`Crowd.AServerThatLosesAllItsCoresForAMomentIsExpectedToFailToStayUp` shows it. It takes the place of a script that waited under load for the fault to happen by itself, and never saw it.
