# Lost packets between shards

**Problem.** With 3% of one zone's packets lost, Gimbal's client had 13 to 20% of its auctions late among 18 servers, and 0.3% among 60.
Its reads stay in their zone, so none of their own packets was lost.

## The trace

A throwaway build noted, for each read of over 10 ms, whether its server had answered a later request, and why the read had not gone elsewhere.
In the largest groups the server in the client's own zone was *holding* the read, for a write that had not committed. The other copies seemed slow too, or the budget for repeats was spent. Many such reads took over 40 ms, and the auctions' p99 was 180 to 220 ms.

That is TCP's least wait before a repeat. We had assumed that a busy link never meets it, since each packet reveals the loss of the one before.
Our explanation is that TCP sends little while it recovers, so that nothing follows a second loss. We did not capture the packets, but the least wait is what mattered, as the table shows.
A link among 18 carries several times the writes of one among 60.

## The options

`./dev bench bad-day-18 --events steady,reload,packet-loss,zone-loss`, on a quiet machine of 32 cores, with at most 0.2% stolen. **One run each.** The figures are % late in the event.

| | stock | plain | Gimbal's client |
|---|---|---|---|
| as it was, in two runs | 73; 73 | 13; 15 | 15; 18 |
| CUBIC in place of BBR | 73 | 16 | 21 |
| second attempts need no credit, and no request waits for a fuller packet | 72 | 8.9 | 9.7 |
| that, and a least wait of 8 ms on every socket | 23 | 0.10 | 0.10 |
| *from here on, a gateway runs in its shard's thread, and [ownership leaves the zone](a-zone-that-loses-packets.md)* | | | |
| **8 ms on busy or lossy links between shards** | 24 | 0 | 0 |
| that, and the client's two changes | 24 | 0 | 0.004 |
| 8 ms on every socket | 23 | 0.004 | 0 |

The chosen row was not played without the two changes above it. The third and fourth rows show what the wait gains without them.

## Choice

`io/peer/quick_resends` lowers the wait on a link that sends a packet every 4 ms, or has lost one in the last 5 s. It needs Linux 6.15.

- **Not on every socket.** The same setting makes the kernel acknowledge within 4 ms, so a quiet connection would pay a packet for each exchange. A stock client acknowledges after 40 ms, so its replies might be sent twice. Neither cost was measured, but there was no gain either.
- **Not while congestion spaces a link's packets,** for the same reason.
- **A member does not say that it holds a read.** That was planned, so that the caller could ask another copy at once. But [the other copies wait for the same commit](reads-outlast-a-silent-member.md#pending-writes), and a client that asked them freely only halved the lateness.
- **The client does not judge losses by zone.** Nothing was left to gain for clients that read in their zone. Those without a zone were not measured again.

A stock client's own connections still cross the lossy links, which is its remaining quarter.
