# The tail sets the pace

*The window is superseded by [a pace for each link](a-pace-for-each-link.md).*

**Problem.** [Pacing by spare time](pace-by-spare-time.md) missed the bound of 1.5 in drains (2.6 to 3.0), under Gimbal's client (1.5 to 1.6), at 90% busy (up to 1.7) and [between machines](a-move-between-machines.md) (2.5).

**Method.** A throwaway build read its constants from shared memory, so that variants took turns from round to round of one `./dev bench move` case, and it traced handovers, probes and slow steps.
The figures are from quiet machines of 32 cores. Each is **one run**, as MB/s and the worst pooled ratio; a drain's has only two to four drains. There were three separate causes.

## A full link delays requests without any standing queue

The new case `short/link=140/mb=50/rate=200K` gives each server a link of 140 MB/s. It read **16 times** the p99 at rest, far worse than we had guessed. The window compared each round of probes with the best of the last 32,
so its idea of normal crept up with the queue: the quickest probe of the median round took 677 µs, against 46 with a small window.

| the window | MB/s | ratio |
|---|---|---|
| as it was | 108 | 16.4 |
| fixed at 16 KiB; at 8 KiB | 67; 31 | 1.66, with a median period of 1.25; 1.25 |
| cut when a round's slowest probe passes the tail of the *pings* at rest, down to 32 KiB; to 4 KiB | 107; 91 | 2.95; 2.05 |

Pings were the wrong reference. Most of their round trip is the two shards' turns, so they allowed too much on the link. And on loopback at 90% busy that rule took the turns for a queue, and cut a move from 549 MB/s to 135.

So each shard now says how long it can have held a probe: the turn that read it, and the turn and slice before. Only the rest of the round trip counts. The reference is the same figure from probes at rest, twenty a second, taken only
while no data flows through the server, so that [shards cannot teach each other](pacing.md#shards-that-taught-each-other). On loopback the window now stays open: 1,341 MB/s with the rule and 1,339 without; with TLS, 456 and 457.

**Wrong guess: that rest is whenever nothing moves.** With that rule the median move read 1.48, but the pooled ratio was 4.34 and one move read 19.5. The reference was at times 5 ms, most likely because the benchmark's loading had just filled the links.
Capped by the calmest spell of eight probes, it gave 75 MB/s at 1.50 and 74 at 1.44. A window fixed at 16 KiB had 71 at 1.24, so searching for the window still costs something.

The tail can grow for other reasons in a long move, so the rule stops at about 8 MB/s a shard. Repairs ignore it, and so still build that creeping queue on a slow link. The reference also goes stale while any fill waits on the server.

## Handovers came too often

A handover pauses its tablet for 0.4 to 0.7 ms, or about 1 ms at 90% busy. Installing the slots takes a member only 0.1 to 0.2 ms of that, so smaller tablets gain little. A drain of 470 MB had **190 handovers a second**, and an auction of 40 keys meets most of them.
A move of 100 MB lasted 0.1 s, so its pauses alone reached about 1% of its slots' requests.

| | a drain | growth | Gimbal's client |
|---|---|---|---|
| as it was | 1,251; 2.11 | 704; 1.97 | 979; 1.40 |
| 0.3 or 0.4 of the share of the shards' time | 928; 2.28 | 640; 1.56 | 926; 1.54 |
| smaller waves | 1,177; 2.30 | 717; 1.60 | |
| each tablet capped at 100 MB/s, or 50 in growth | 413; 1.60 | 161; 1.34 | 178; 1.12 |
| at least 2 ms for each slot, on another machine | 139; 1.68, with 1.2% stolen | 110; 1.24 | |
| 1 ms | 261; 3.35, with 1.3% stolen | 214; 1.60 | |

Among requests a tablet now has a least time (`tablet/fill/least_fill_time.h`). It is a time and not a rate, so large tablets keep their speed. **It pauses no fewer requests**: it spreads them, and the data's own harm, over a longer time.
We spread the data, and did not rest between steps, since a rest would leave the data's harm as it was. The balancer's steps that part copies or make room for a repair are slowed too, by up to 0.75 s each.

## Slices were too long

[We had chosen](pace-by-spare-time.md#what-is-left-on-the-shards) chunks of 256 KiB for their speed.

| chunks | 60% busy | 90% busy | Gimbal's client |
|---|---|---|---|
| 256 KiB | 892; 1.48 | 549; 1.57 | 979; 1.40 |
| **64 KiB** | 1,115; 1.40 | 367; 1.27 | 1,068; 1.38 |

At 90% busy that is not always enough: later runs read 1.37 and 1.57. With chunks of 256 KiB, 0.4 of the share and a floor of 1.5% gave 211 MB/s at 1.19; try that next.
**Still not built: indexes and export off the shards.** They would help there, and the traces gave no reason for them elsewhere.

## Between machines

`tc` here has no delay, and its link has no noise. Does the rule keep 1.5 over a real round trip whose tail at rest is milliseconds, without falling to its floor? Four servers and 2 GB would answer that.
The same machines are to rehearse the bad day's fleet form, which needs nine.

Six servers had two shards on four cores, and one bare stream carried 228 MB/s. The case was `long/mb=2000/waves=16/ownership-first/rate=40K`, once each way.

| | MB/s | pooled | median period | p99 at rest, ms | % stolen | |
|---|---|---|---|---|---|---|
| with the rule | **27** | 0.92 | 1.27 | 12 | 6.2 | shams 0.95 |
| without it | 185 | 0.86 | 1.35 | 18 | 9.9 | void: shams 0.56 |

**It kept the bound, but fell nearly to its floor, and these runs do not show that it was needed there.** Its steps balance when one round in five is slow, and noise with a long tail can make that many by itself.
A gentler cut, or an allowance that grows with the spread at rest, is the next thing to try.
`tests/open/scripts/move_on_a_noisy_network_is_slow.py` shows it on one machine: 3 to 4 MB/s among requests, and 15 to 37 without. Its noise begins with the move. A steady round trip of 4 to 5 ms gave 53 MB/s.

The bad day ran all eleven events on those machines, with `--records 2M --rate 40K --unit 5` and Gimbal's client. No request failed, no answer was wrong, and `gimbal check` passed. 29% of the auctions were late, and 13.5% with no event.
One of the three restarted servers was not ready in its time.

Commit be20f3e1 has the switches and the trace with which the constants were tried in turn.
