# A third machine behind a firewall gets no copies back

- Row: 1, 76
- State: open
- Found by: a developer, from an independent model tester's script for [a fix that was undone](bug-two-servers-of-a-machine-excused-each-other.md)
- Cost: none

Three machines had one, two and two servers. The coordinator could not dial the first, though peers and clients could. After a SIGTERM and a restart that server was `unreachable`, and got only the new writes.
All 20 tablets kept their older keys on the other two machines, whose crash lost them. 0.2.0 passed this run, by its log because the little data was back before the first dial had failed.

**What failed.** In 93a11b6a such a server was not blamed if its host was a known one, and the others would otherwise keep every copy on two machines. The run then ended with all copies apart.
But an independent model tester showed that a mistyped `--host` was excused too, since before `gimbal init` no host is new. A fifth of the slots then failed with no fault, and the status said healthy. So it was undone.
Excusing only hosts that the coordinator has reached would not outlast a takeover. Untried: giving an unreachable server backups' seats, but no ownership.

The status shows the server as `unreachable`, and is not healthy. `tests/open/scripts/firewalled_third_machine_gets_no_copies_back.py` shows the bug.
