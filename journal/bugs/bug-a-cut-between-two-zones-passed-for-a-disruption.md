# A cut between two zones passed for a disruption

- Row: none
- State: fixed
- Found by: an independent model tester of networks
- Cost: links that all end in one zone or in two machines are replaced after about 0.8 s of silence, where they used to get 5 s, so a full link between two zones can now cause a repair. Not measured on a congested network

Nine servers were in three zones, and the link between two of the zones broke. Every tablet spanned it, and no write was taken for 5.3 to 5.5 s.

Three silent links with no end in common count as a disruption, in which a link gets 5 s. Silent servers had been [excused from that](bug-lost-machines-passed-for-congestion.md) if two places explain them, but silent links had not.

`AreConfined` now asks the same of links: it blames the machine or the zone at either end of a link, twice at most, and gives those servers to `IsConfined` with the silent ones.
Two of three machines have an end of every link between machines, so silent links between every two machines still count as a disruption. So does any link in a congestion.

The tester's script then read 0.8 s. The tests are `Crowd.ACutBetweenTwoZonesIsOneFault` and the three after it.
