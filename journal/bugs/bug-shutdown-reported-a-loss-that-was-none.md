# `gimbal shutdown` reported a loss while a server was still saving

- Row: P18
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

If one shard needed a second more than the others, the command failed and returned before it was safe to switch off.

A shard's thread ended as soon as its own disk was closed, so its reports stopped and the whole server was shown as down. Since a shutdown
[goes through `Departure`](bug-shutdown-exited-without-saving.md), every shard reports until all of them may exit.

`test_shutdown_waits_for_a_servers_slowest_shard` shows it, and was seen to fail without the fix.
