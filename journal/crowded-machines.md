# Crowded machines

*Superseded in part by [one scheduler](one-scheduler.md), under which shards poll by a rule that knows nothing of moves.*

**Problem.** Every benchmark pinned each shard to a CPU and gave each server a spare one. Nobody starts that way. The README's own move, on a local cluster, had 2.3 and 6 times the steady p99, and we nearly put that down to
its lasting a tenth of a second. But with five unpinned servers and their load generator confined to 16 CPUs, every move had **ten times** the steady p99, and on 10 CPUs thirteen. Steady traffic took under 0.3 ms on either.

Each server sees more CPUs than it has shards, and concludes that it has a core to spare. So in a move ten shards [poll](staying-awake.md), four relays copy and four threads fault pages in, all on the same CPUs.
It is the same for a container among others, or a server beside its clients.

All figures are from the 32-core Intel machine: five servers of two shards, 50,000 uniform requests a second, and moves of 440 MB. Variants were switches in a throwaway build, and took turns in one cluster. Each cell is
the p99 in µs of the median of four to ten moves. Steady was 270 to 360, but 400 to 1,100 on 6 CPUs.

| | 32 CPUs | 16 | 10 | 6 | seconds a move, on 10 |
|---|---|---|---|---|---|
| as it was | 265 | 2,700 | 3,850 | | 0.8 |
| small pages for bulk data | 260 | 390 | 2,200 to 2,700 | 10,200 | 0.55 |
| and a polling shard yields | | | 1,070 | 3,300 | 0.55 |
| or no polling at all | 290 | 320 | 730 | 2,300 | 0.5 |
| no polling, and [rests](resting-between-pulls.md) | | 290 | 340 | 630 | 2.2 |
| the last two only when needed | 290 | 480 | 570 | 1,300 | 2.0 |
| **and yielding too** (2598842) | 300 | 280 | 330 | | 1.9 |

## Three causes

- **A fault of a huge page holds its CPU for 4 ms** where the host must supply it. We knew that, and used [small pages](faulting-and-freeing.md#small-pages-where-a-huge-one-would-stall-a-shard) when there was no spare core. But the kernel takes a CPU that runs
  only an idle-class thread to be free, and wakes others onto it. So now only pinned shards with a spare core get huge pages for bulk data on such a host.
- **Polling starves the neighbours.** A shard did stop when it was preempted three times in 20 ms, but for only 250 ms, so some were always at it.
- **The copy itself** needs cores that are not there.

## Knowing when

Counting cores cannot tell, and the remedies cost too much to be always on: rests make a move four times as long. The kernel counts how long each thread has queued for a CPU, and that separates the cases well:

| share of its time that a shard queued, median / 90th percentile | steady | in a move, polling | not polling | resting too |
|---|---|---|---|---|
| 32 CPUs, at four times the load; and pinned | 0 / 0% | 0 / 0% | | |
| 16 | 0 / 0% | up to 2 / 8% | up to 0 / 4% | 0 / 0% |
| 10 | 0 / 1% | up to 18 / 31% | up to 7 / 17% | up to 1 / 2% |

So each shard looks every 5 ms (`node/server/crowding`). Over 4% in three looks of six and it stops polling; if that goes on, it rests too. It takes one step back after 10 s without. A pinned shard never rests for this, since
what takes its CPU is not the move.

That alone was not enough. A shard that polls seldom waits: it makes *others* wait, and so the worst offenders never noticed. Yielding between polls turns their wait into its own.

We did not build a rule from the machine's idle time, because one server cannot know how many of its neighbours are about to poll.

## Old and new in turn

Later, on a quiet AMD machine: everything on 10 CPUs, four moves of 400 MB a run, and pooled figures, which count each move's bad first milliseconds.

```sh
taskset -c 22-31 ./dev bench move --no-disk --steady 1 --no-pin --generators 4 --connections 64 --workload uniform \
  --size 400M --background 100M --moves 4 --saturation 100000
```

| | moving slots' p99, µs: steady | in the move | ratio | of all requests | MB/s |
|---|---|---|---|---|---|
| c0373b1 | 294, 302, 217 | 4,395, 4,413, 5,581 | 15.0, 14.6, 25.7 | 13.8, 13.4, 22.7 | 609, 556, 594 |
| 2598842 | 292, 316, 306 | 489, 642, 576 | **1.67, 2.03, 1.88** | 1.34, 1.71, 1.64 | 271, 233, 256 |

An eighth of the p99, at two fifths of the speed. But it is worse than the table above had it, and **still misses 1.5**.

## Small pages everywhere?

With pinned shards and a spare core they made moves of 1 GB twice as fast on this host: 1.3 to 1.7 s against 2.5 to 3.5, in six moves each, at about the same p99. But saturation under auctions afterwards was 1.82 M keys a second against 2.05, as the means of
six noisy runs, and that lasts until the kernel has joined the pages up, which takes hours. A move should not leave a server slower, so those keep huge pages. **Unpinned servers on such hosts now pay that tenth.**

## Limits

- The first 20 ms or so of a move are as bad as before, which is most of the tail of a very short one.
- On 6 CPUs the last variant was measured only while the host was busy, and steady p99 was 7 to 70 ms with either build. That shows nothing.
- Repairs stop polling, but do not rest. A kernel without `/proc/thread-self/schedstat` never looks crowded.
- Our first runs had a soak test on the same machine, which is how we saw it at all. Run again without, on 32 CPUs, the effect vanished, and we nearly dropped it.
