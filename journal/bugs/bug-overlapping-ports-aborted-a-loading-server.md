# A second server with overlapping ports made a loading one abort

- Row: none
- State: fixed
- Found by: an independent model tester of crashes
- Cost: none

A server binds its ports before it loads its disk, and listens afterwards. With `SO_REUSEADDR` a bound port is not reserved, so a second server could take it meanwhile. The first then failed a check, and aborted without naming the port.

The option is now off between the two steps, so the newcomer is the one that fails. It exits before it has bound any port for good, since Linux lets it bind there, and that would be in the way of the first one's `listen`.
If `listen` fails all the same, the server names the port and exits with 1, before any shard has run.

Test: `Socket.NobodyElseCanListenOnAPortThatIsBound`. The exit after a failed `listen` has none.
