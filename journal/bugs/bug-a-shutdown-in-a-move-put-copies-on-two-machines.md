# A shutdown in a move put copies on two machines

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: none

After `gimbal shutdown` in a move to a backup's neighbour, the tablet started again on two machines, and their crash lost its new writes.

`SeatHeirs` kept the first three of the move's four members, as [a cancel did](bug-a-cancel-put-copies-on-two-machines.md), and has the same fix. `MoveBesideABackup.KeepsThreeMachinesThroughAShutdown` shows it.
