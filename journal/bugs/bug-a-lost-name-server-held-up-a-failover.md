# A lost name server held up a failover

- Row: none
- State: fixed
- Found by: an independent model tester of networks
- Cost: each coordinator looks up the name of each member of etcd every 2 s

One zone of three lost power, with etcd's first member and the first of two name servers. No write was taken for 6 s.

A coordinator first looked up a member of etcd when the one before had failed, and that look-up waited 5 s for the lost name server.
It now looks all of them up in the background, and a dial uses the last known address. Once, at the start, would not do: a member's pod may start later than the coordinator, or move.

`EtcdGateway.ItLooksUpAMemberBeforeItNeedsIt` fails without the fix. In the tester's script the gap is now 0.8 s (one run).

Not changed: an admin command, and a client's first dial of a server, wait for the resolver. A client that looked up every server ahead would start a thread for each, and hold up a `fork()` behind any dead name.
