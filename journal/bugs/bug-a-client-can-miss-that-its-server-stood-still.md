# The proxy and the C++ client can miss that a server stood still

- Row: J20
- State: open
- Found by: the journal
- Cost: none

The client tells a server what its clock should show, which guards against [a server whose clocks all stood still](bug-an-owner-whose-clocks-all-stood-still-reads-stale.md). That has three holes.

| the client | a fix |
|---|---|
| was frozen with the server | None short of a round trip to a peer for each read: the two together are one machine all of whose clocks stood still. |
| has never spoken to that server | Untried: name a time far ahead in the first `GIMBAL CLOCK`. A new client's first reads would then wait for every member, a silent one too. |
| spoke to it under 150 ms ago | Untried: send the estimate with every read. It would still be off by a round trip. |

The expected failure is `known/a-frozen-client-gets-no-stale-read`, which sends what a client of the first kind would.
