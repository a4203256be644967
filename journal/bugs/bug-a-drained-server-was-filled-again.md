# A drained server was filled again after a shutdown

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: a server that is drained, killed and started again needs `gimbal drain --cancel` before it takes data

After `gimbal drain s3`, a `gimbal shutdown` and a start, s3 was `up` and the balancer filled it. A crash did the same, also in the middle of a drain.

A drain belonged to one process. It now passes to the next one with that name, with its operation and its `--force`, and an event says so.

It still ends when the server gets SIGTERM. That is the documented end of a drain, as in replacing a disk or in shrinking and later growing, and such a server is expected to take data when it is back. So a clean reboot ends a drain too.

`pair/drain-then-shutdown`, `pair/paused-drain-then-shutdown` and `Drains.OutlastCrashesUntilTheyAreCancelled` failed before. `Drains.EndWhenTheServerIsToldToStop` is the control.
