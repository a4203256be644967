# Two unreachable servers of one machine excused each other

- Row: 24, 127
- State: partly fixed
- Found by: an independent model tester of the core
- Cost: a firewall that is put before a machine which the coordinator has reached makes all its servers `unreachable`, as it did a single one

A machine with two servers of nine came back at a new address, and its name followed late. No dial reached either, but both were called ready and given 3,700 slots, which took no write until the name followed.

A server was never blamed if another on its host had tablets, so that [a rolling restart does not empty a machine behind a firewall](bug-several-wrong-addresses-passed-for-a-firewall.md). Each of the two was the other's excuse.

The coordinator now keeps the hosts that it has reached. No firewall hides those, so there only a neighbour whose own dial has not failed is an excuse.
The tester's script then shows no gap in the writes, and both servers as `unreachable`. The test is `SharedHost.TwoServersOfAHostThatWasReachedDoNotExcuseEachOther`.

**What is left.** A coordinator that has never reached the host, as one that took over meanwhile, cannot tell it from a firewall. `SharedHost.TwoOfAHostThatWasNeverReachedAreExpectedToFailToBeNoticed` shows that, with the same steps but for the first dial.
