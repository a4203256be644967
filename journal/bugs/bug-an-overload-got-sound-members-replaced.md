# An overload that filled the links got sound members replaced

- Row: F17
- State: fixed
- Found by: a run at full size, in [the refused feature work](../the-refused-feature-work.md)
- Cost: in an overload, a cut of a single link is acted on after up to 30 s

The servers' reports are small and have connections of their own, so they went on arriving while the links between servers stalled. The detector knew congestion only as a crowd of unheard servers.
It gave each link 5 s, or 0.2 s among five servers, and then replaced one end of it. The recruit's links were just as full.

[Slowness is now first a lack of capacity](../slowness-is-a-lack-of-capacity.md).

## The fix that was undone

The refused work counted silent links, which made five real cuts wait 30 s, and did not help fewer than ten servers. But a cut link answers nothing, and a full one answers late. The round trips that find a limp already show that:

- If the typical server's typical round trip is over 180 ms in three of seven half-seconds, the network is congested. One period would not do, since the pings that waited behind a cut are all late when it is mended.
- In congestion a link's silence counts from its last answer, however late that was.
- Until then the links get a disruption's 5 s unless two places explain them. `CountFaults` could never find more than two faults among five servers.

An overload that begins with a few links can still get those replaced, as two slow links would be. With links that filled one by one over 2 s, two seeds of four did so among seven servers. That remains as [F2](bug-legal-requests-made-a-link-look-broken.md).

That was b8472bd9. An independent model tester of the latest fixes found two regressions in it, each worse than the bug:

- When the round trip to one zone rose to 0.5 s, most pings were late for good. The network stayed congested, nobody was replaced, and no tablet served.
- Two servers on different machines that were cut from their peers stopped writes for 5.4 s, where it had been 1 s.

So lateness must be weighed by place, as silence is, and congestion needs an end. The stories in `sim/stories/overload_stories.cc` show the bug.

`story/one-slow-zone-stops-no-tablet` and `story/two-servers-cut-from-their-peers-cost-under-2-s` guard against the two regressions. With b8472bd9's detector put back, each failed in six seeds of six.

The first needs its stall of a second. In the simulator a round trip that rises smoothly to 0.4 s leaves no link silent, so nobody is replaced, no promise arrives in time, and reads fail for as long as it lasts.
Real processes did not show that. With steady round trips of 380, 410, 440 and 500 ms they called the links broken, and served. Why they did was not traced.
