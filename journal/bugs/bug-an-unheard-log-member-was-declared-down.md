# A log member that only the coordinator could not hear was declared down

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

A server had only log members' seats, as it does for a while after a broken link is mended. Its packets to the coordinator were then dropped. It was declared down, though its peers reached it,
and its tablets went on with two machines, whose crash lost 2,000 of 2,000 writes.

The failure detector looked for witnesses among a tablet's `members`, and the coordinator's draft keeps log members apart from those. It now looks at all who are in the log.
So do the check of addresses, and the check that a recovery has heard every holder; those two have no test.

`Machines.AServerWithOnlyLogsToTakeIsVouchedForByItsPeers` failed before.
