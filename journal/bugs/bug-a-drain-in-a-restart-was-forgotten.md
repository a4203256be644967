# A drain that was given in a restart was forgotten

- Row: 52
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: the operator repeats the drain after the restart; nothing on the request path

Without disks, `gimbal drain s3` during `gimbal restart s3` exited with 0. Then s3 came back `up`, and a rebalance gave it 12 tablets. With disks the command said that the drain was cancelled.

**Cause.** A server that is leaving is `draining` already, so `Balancer::Drain` answered OK and recorded nothing. A new run inherits only the drain of one that was not told to stop.

**Fix.** The drain is refused while a restart is planned for the server, also between its two runs: a tester of the first version got "can be stopped" there, with `--force`. Passing it on would need a new state in the map, to tell an operator's drain from that of a stop.

The tester also saw a crashed server filled again when it was started after `gimbal drain --force`. That is [left as it is](bug-a-forced-drain-waited-out-a-maintenance.md).

**Test.** `Absences.AServerIsNotDrainedInItsRestart` and `…BetweenItsRunsUntilItIsOverdue` in `src/coordinator/tests/absence_test.cc`, which failed before the fix.
