# A third machine behind a firewall got no copies back

- Row: 1, 76
- State: fixed
- Found by: a developer, from an independent model tester's script for [a fix that was undone](bug-two-servers-of-a-machine-excused-each-other.md)
- Cost: if such a machine's name is stale, its server is given slots that fail until the name follows, as those of a machine with several servers are

Three machines had one, two and two servers. The coordinator could not dial the first, though peers and clients could. After a SIGTERM and a restart that server was `unreachable`, and got only the new writes.
All 20 tablets kept their older keys on the other two machines, whose crash lost them. 0.2.0 passed this run, by its log because the little data was back before the first dial had failed.

A server was already never blamed if another on its host had tablets. It is now not blamed either if its host is a known one, and the other servers would otherwise keep every copy on two machines.
The run then ended with all copies apart, twice. `Planning.TheOnlyServerOfAThirdMachineGetsItsCopiesBackBehindAFirewall` fails without the fix.

A host that is new to the cluster is still blamed, since its address may be wrong. The status then says so, and is not healthy.
