# A third machine behind a firewall gets no copies back

- Row: 1, 76
- State: fixed
- Found by: a developer, from an independent model tester's script for [a fix that was undone](bug-two-servers-of-a-machine-excused-each-other.md)
- Cost: such a server's copies are all begun at once, as in a repair; not measured

Three machines had one, two and two servers. The coordinator could not dial the first, though peers and clients could. After a SIGTERM and a restart that server was `unreachable`, and got only the new writes.
All 20 tablets kept their older keys on the other two machines, whose crash lost them. 0.2.0 passed this run, by its log because the little data was back before the first dial had failed.

**What failed.** In 93a11b6a such a server was not blamed if its host was a known one, and the others would otherwise keep every copy on two machines. The run then ended with all copies apart.
But an independent model tester showed that a mistyped `--host` was excused too, since before `gimbal init` no host is new. A fifth of the slots then failed with no fault, and the status said healthy. So it was undone.
Excusing only hosts that the coordinator has reached would not outlast a takeover.

**Fix.** The server was already each tablet's log member. An epoch that has started with it proves that its peers reach it, which a mistyped host never does. So it then gets a backup's seat, if it has the room, and no ownership.

**Test.** `story/a-firewalled-machine-gets-its-copies-back`, and `test_a_firewalled_machine_gets_its_copies_back`.
