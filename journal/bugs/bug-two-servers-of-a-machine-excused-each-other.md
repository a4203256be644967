# Two unreachable servers of one machine excuse each other

- Row: 24, 127
- State: open
- Found by: an independent model tester of the core
- Cost: none

A machine with two servers of nine came back at a new address, and its name followed late. No dial reached either, but both were called ready and given 3,700 slots, which took no write until the name followed. 0.2.0 does the same.

A server is never blamed if another on its host has tablets, so that [a rolling restart does not empty a machine behind a firewall](bug-several-wrong-addresses-passed-for-a-firewall.md). Each of the two is the other's excuse.

**What failed.** In 9a1747b9 the coordinator kept the hosts that it had reached, and there a neighbour whose own dial had failed was no excuse. That mended this case.
But an independent model tester put a firewall before one of three machines afterwards. Both its servers became `unreachable`, two rolling restarts left all older keys on the other two machines, and their crash lost them. So it was undone.

Untried: keeping such servers from owning slots while they still get backups' seats. That would also mend [the lone server of a third machine](bug-a-firewalled-third-machine-got-no-copies-back.md).

`tests/open/scripts/machine_with_two_servers_owns_slots_before_its_name_follows.py` shows it.
