# `gimbal shutdown` exited with 0 although a server had crashed in it and was running again

- Row: W12
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A server crashed while it was saving, and was restarted at once, as systemd does. The command left it out and said that the coordinators could be stopped.

It looked only at the servers that the latest status showed as stopping. A restarted server is not among them, nor is one that joins during the shutdown, and
after a takeover the new coordinator may have heard none of them. Now the command notes who runs before it gives the order, and keeps what it learns of each.
It fails unless each was seen to have saved everything and none is running.

`test_shutdown_fails_if_a_server_crashes_in_it_and_is_restarted` shows it, and was seen to fail without the fix.
