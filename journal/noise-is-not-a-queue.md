# Noise is not a queue

**Problem.** [Between machines](the-tail-sets-the-pace.md#between-machines) a move used 27 MB/s of a link of 228. The window's steps balance when one round of probes in five is late, and that network makes more late by itself.

**Choice.** The probes at rest now say *how often* the link is late without the move, over half a minute. The cut is the one that balances growth when twice that share is late. Where under 2% are late at rest, it is the old one.
Spells with a standing queue are left out of the reference, so a loading job does not pass for noise. We kept the threshold and changed the cut, since a few bad probes move a quantile a hundredfold, and a share only a little.

**Wrong guess: that this was all.** A path that stands still for some milliseconds delays a whole round, which the older rule took for a standing queue and cut by up to 70%. A delay within the p99 at rest now gets the gentle cut too.
A real queue is there again in the next round, and so is still drained.

`link_window_test` has a link of 140 MB/s and 1.8 ms, with stalls of 6 ms on average. One run each, in MB/s:

| between stalls | probes delayed besides | as it was | the gentler cut | also for stalls | p95 of the queue then, ms |
|---|---|---|---|---|---|
| 20 ms | | 52 | 69 | 122 | 4.8 |
| 40 ms | | 90 | 104 | 128 | 2.7 |
| 100 ms | 5% | 31 | 45 | 131 | 2.5 |
| | 10% | 18 | 24 | 106 | 1.5 |

**Repairs** now cut their window when a whole round is beyond the tail at rest, down to 32 MB/s a shard, so that their idea of normal cannot creep. The model does not show that creep: 137 MB/s with a queue of 273 µs before, and 136 with 230 after. No real link has shown a gain.

## What still binds

**A quiet link may have got worse.** At 6b75c0f1, one run with links of 140 MB/s gave 78 MB/s at 1.78, where two earlier ones had 75 at 1.50 and 74 at 1.44. They did not take turns.
But up to 5% of any link's probes lie beyond its p95, which already makes the cut gentler. [The larger cause](sparing-the-owner.md) turned out to be the reference itself.

**Between machines the results differ.** [At full size](the-run-at-full-size.md), 19 GB moved at 224 MB/s beside a stream of 158. All requests read 1.17 and the moving slots 1.4, but **whole auctions 5.5**.
In the rehearsal, nine servers took 60,000 keys a second, and the target was an empty one. One run each: 14 MB/s beside a stream of 225 before, and 29 beside 132 after, with no ratio over 1.0.
The window was mostly 5 to 50 KB a shard. We believe that the target's noise rises once it gets data and requests, so that its probes at rest say too little. Its shards also competed for their CPUs.

Two more rules were tried in the model, with stalls that begin with the move. Commit 5058f19d has them and the test.

| | |
|---|---|
| A probe that takes over twice as long as a pull has not met the pulls' queue. | Only 19 and 27 MB/s of 140. |
| That, counted beyond the least round trip, and no cut for the first of a run of late rounds | Over half of the link. But two shards took each other's queue for normal again: 977 µs, where 500 is allowed. |

Neither was kept. What is missing is a reference taken *during* the move, in short pauses that all of a server's shards share.
`LinkWindow.KnownIssueUsesHalfOfALinkWhoseStallsBeganWithTheMove` gets 20 MB/s of 140, and is expected to fail.
