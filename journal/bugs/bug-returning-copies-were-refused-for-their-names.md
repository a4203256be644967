# Servers with the only copies were shut out, because empty ones had taken their names

- Row: L20
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

Three servers were paused, and empty ones were started under their names. When the three woke, the coordinator did not admit them. Their slots stayed down,
`gimbal status` did not show them, and `accept-loss` discarded what they held.

The roster let the newcomer keep a name, whatever the other process had. Now a process whose name is taken is admitted if an unavailable tablet names it, or
if it has loaded slots of one from its disk. It appears as `NAME@HOST:PORT` and is drained, so that no two live servers share a name. Its tablets serve again
without a command. In the moment between its first report and its admission, a loss of a tablet that names it is not accepted.

`story/holders-return-to-find-their-names-taken` fails with `roster.refuses_the_only_copies` planted, and with `loss.accepted_as_its_holder_returns`.
