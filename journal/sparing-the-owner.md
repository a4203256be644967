# Sparing the owner, and a fair reference for the link

**Problem.** Moves over links of 140 MB/s read 1.5 to 1.8 times the p99 at rest, and those at 90% busy up to 1.6. One move of 9 GB had not ended after 130 s.

**Method.** Commit 6fe35578 has switches that take turns from round to round of one `./dev bench move` case, and traces handovers and probes. Its figures are **one run** each, of 6 to 21 moves for a variant,
as MB/s and the worst pooled ratio. Commit 1cc43e22 has the three changes that we kept.

## The link's tail at rest was measured with the pings in it

Probes at rest took 45, 79 and 95 µs at the median, p90 and p95. Those of a move with a small window were *quicker*: 30 and 52 at the first two. A probe at rest was stamped in the tick, and left with the pings to every peer,
so it counted the shard's own sending as the link's time. A move could then queue that long. It now leaves in the turn of the first answer, and takes 20, 45 and 58 µs.

| links of 140 MB/s | MB/s; ratio | p99 of a move's probes, µs |
|---|---|---|
| as it was | 83; 1.70 | 346 |
| with no [allowance for noise](noise-is-not-a-queue.md) | 79; 1.53 | 303 |
| a window fixed at 16 KiB | 66; 1.24 | 104 |
| a window that grows a quarter as fast, and is cut as before | 67; 1.28 | 205 |
| that, and cut at the first late probe | 56; 1.24 | 174 |
| **the probe at rest sent by itself**; another machine, with 1.1% stolen | 62; 1.31 | 250 |
| that, and a start that grows by a quarter each round, and not twofold | 65; 1.20 | 201 |

**Wrong guess: that the allowance for noise was the cause.** It was only a part. Slower growth looked like the answer, but in the model it took a noisy link from 106 MB/s to 11 to 33, and with gentler cuts it took loopback from 1,270 to 395.
The gentler start was not tried by itself on loopback, so we left it out. It is the next thing to try: the ratio has little margin.

## The busiest copy gave a third of the data

Donors were picked by their pulls in flight, and a slot stays with its donor. When a range copies first its owner still has all the requests. It is now the last choice among complete copies.

An owner that stays also seals itself last. That changes no rule, since a seal may always be late. Its reads pause for one round trip, and not two; its writes pause as before.

| 90% busy | MB/s; ratio | auctions beyond the p99 at rest while data flows |
|---|---|---|
| as it was | 289; 1.50 | 2.9% |
| **the owner is spared** | 322; 1.27 | 1.9% |
| that, and a third of the probes | 283; 1.28 | 1.8% |
| **that, and it seals itself last** | 326; 1.24 | 1.6% |

The last gain is within the noise. At 60% busy, with two thirds of the moves sealing so, 30% of the auctions in a join's worst half millisecond were late, against 46% in a run with none.
Half the share of the shards' time gave 202 MB/s at 1.47, and chunks of 32 KiB 279 at 1.62; neither spared the owner.

## The three together

Three runs in turn, with nothing stolen to speak of.

| | before: MB/s | ratio | after: MB/s | ratio |
|---|---|---|---|---|
| links of 140 MB/s | 77, 80, 80 | 1.48, 1.58, 1.65 | 68, 72, 75 | 1.24, 1.35, 1.44 |
| 100 MB at 90% busy | 301, 265, 281 | 1.40, 1.39, 1.47 | 187, 171, 206 | 1.16, 1.15 (void), 1.24 |

**That cost a third of the speed at 90% busy.** We believe that the stricter reference now cuts the window on loopback too: its tenth percentile there fell from 96 KB to 51.

## The move of 9 GB

It ends. The whole case took 97 s, of which loading the records took 57, and the benchmark had said nothing meanwhile. The move went ownership first in 16 waves, at 376 MB/s and 1.23.
We put that speed down to memory that the virtual machine had never touched: 2 GB moved at 441 MB/s the first time on a machine, and at 1,394 and 1,416 later.

## What binds the goals

- **1.2 at 60% busy.** Moves of 1 GB read 1.19 at 647 MB/s, with a quarter of the share, and 1.26 at 1,134. So the speed is not most of it. The worst series are the writes and the moving slots,
  and a range that copies first has a fourth member to wait for. We did not separate that from the data's use of the caches.
- **1 GB/s for a small range.** Without [its least time](the-tail-sets-the-pace.md#handovers-came-too-often) 100 MB moved at 987 MB/s and 1.37, against 453 and 1.20. We kept the margin.
- **Handovers.** One takes 0.42 ms, or 1 ms at 90% busy. The join makes about a third of the late auctions that the two cause. The change of owner makes the rest, for over 5 ms, since each stock client needs its own `MOVED` and a new map.
  So adding a member without a seal could gain little for a move, and we did not build it. It could gain more for a drain, whose joins take 0.8 ms.
- **400 MB/s at 90% busy.** Bulk data has 3% of the target's shards, which still build the indexes themselves.
- **Drains and growth** are held by each tablet's least time.
- [Noise that begins with a move](noise-is-not-a-queue.md#what-still-binds) was not worked on.
