# The extra hop, and staying awake

*Superseded in part by [one scheduler](one-scheduler.md), under which shards poll by a rule that knows nothing of moves.*

**Problem.** With ownership first and uniform keys, nearly every early read of the moving slots waits for a priority pull. How much of a move's
tail is that, and how much is the bulk data? `--copy-first` moves the same bytes with no hop, so it separates the two. Single runs on a quiet
32-core virtual machine, set up as in [slices or threads](slices-or-threads.md), with a spare core:

| | speed | p99 over steady: all | moving slots | writes |
|---|---|---|---|---|
| copy first | 784 MB/s | 1.19 | 1.22 | 1.32 |
| ownership first, shards sleep when idle (a profiler was attached for 0.4 s) | 383 MB/s | 2.19 | 2.60 | 2.24 |
| the same, an earlier run with 8 KB chunks | 340 MB/s | 1.61 | 1.95 | 1.46 |
| ownership first, shards stay awake (836adbc) | 403 MB/s | 1.50 | 1.83 | 1.40 |
| the same, on another machine, with a fixed window | 534 MB/s | 1.23 | 1.47 | 1.15 |

**The bulk stream is nearly invisible; the hop is the cost.** We expected it to hurt as a round trip. It hurts more as work: each pull is a
`send`, a wake-up and a `recv` on the target, which has just taken over the range's requests as well. That takes the target from busy to
saturated, which lengthens every queue and leaves less time for merging, so the hop also halves the speed.

**Staying awake.** Waking another thread was the largest single item in the target's profile, at 10%. A shard now polls instead of sleeping for 3 ms
after any pull message, at both ends (`src/node/server/vigil.cc`). It does so only with a spare core, and stops for a while if it finds itself being
preempted. The evidence is suggestive, not conclusive: the two best ownership-first runs had it on, but while other costs dominated (a relay that
yielded, a background share of a half) runs with it were no better, and some were worse.

**Larger batches of pulls**, three times the gap between them, had one run, which noise spoiled.

## Ownership first against copy first

Both stay. Copy first is faster and flatter whenever the source can bear its load until the copy ends. Ownership first relieves the source within
milliseconds, which is what an overloaded server needs, and is what recovery uses.

## Afterwards

The hop was not the main cost after all: see [what the tail was made of](only-when-idle.md), which also says why the source does not go on answering
reads. Gimbal's own client already avoids the hop, by reading from a complete backup.

Later still, [all of a filler's peers](the-cost-of-a-miss.md) were made to stay awake, since it is the sender that pays for waking them. Counting preemptions proved too weak a guard, and [was replaced](crowded-machines.md).
