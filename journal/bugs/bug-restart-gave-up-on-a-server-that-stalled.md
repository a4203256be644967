# `gimbal restart` gave up on a server that stalled

- Row: 15
- State: fixed
- Found by: an independent model tester of the fix for a machine that is lost in a restart
- Cost: after `gimbal maintenance --end`, the command still waits out the server's time

A server stalled for 1.5 s before its disk was closed. The command said at once that it had not come back, and left the other servers out, though it was back 0.6 s later. No release had this bug.

The command took the end of the plan for the end of the server's time. But the coordinator [also ends the plan of a server that falls silent](bug-a-machine-lost-in-a-restart-was-waited-for.md), so as to repair.
Now the command counts that time itself, by the coordinator's formula, from when it last saw the server leaving.

Waiting is not enough for a server that stalled before it heard the order, since the plan is gone when it wakes. So the command gives the order again to a server that is up, has no plan, and has not restarted.

`test_a_restart_outlasts_a_stall_of_its_server` in `tests/test_restart.py` fails without the fix.
