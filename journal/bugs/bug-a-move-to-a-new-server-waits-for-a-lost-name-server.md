# A move to a new server waits for a lost name server

- Row: none
- State: partly fixed
- Found by: an independent model tester of the core
- Cost: where servers have host names, each thread of a proxy asks for the map's changes every 1 to 1.5 s instead of every 10 to 15 s; not measured

A machine was lost that had the first of two name servers. A new server then joined, and the balancer made it an owner. Through the proxy, writes to its slots got `UNCERTAIN` for up to 5.1 s, in four runs of four. Nothing was lost.

The client first looked a server up when it was in a route, and that look-up took the resolver's 5 s. 0.2.0 has the same code, and yet passed. One trace of each, in seconds from the new server's start:

| | joins | first owns slots | then |
|---|---|---|---|
| 0.2.0 | 5.3 | 5.5 | loses them by 5.9, and owns slots again at 20.8 |
| before the fix | 5.4 | 10.4 | keeps them, and the proxy waits until 15.5 |

So 0.2.0's first move was given up, presumably because the other servers were still looking the name up. That left the proxy 15 s for its own look-up. Now the coordinator first dials a new server,
the other servers [look it up meanwhile](bug-a-lost-name-server-held-up-a-failover.md), and the first move succeeds.

The proxy now looks up every server of the map, with slots or without. That alone would help only at times, since a quiet client asks for the map every 10 to 15 s. So where servers have names it asks every 1 to 1.5 s.
Its look-up then ends at most that long after the coordinator's, if their name servers are as slow. If only the proxy's is lost, the wait remains.
In eight runs of the tester's script the longest gap was 0.1 to 0.4 s.

The tests are `MapsTest.AServerIsLookedUpBeforeItHasSlots` and `MapsTest.AClientThatLooksUpAheadSoonAsksForTheMapAgain`.

Still open: the C++ client does this only with `looks_up_ahead`. As a default it would hold up a `fork()` behind the look-up of any dead server's name.
Expected failure: `MapsTest.KnownIssueAnyClientLooksAServerUpBeforeItHasSlots`.
