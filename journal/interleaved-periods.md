# Measuring moves in interleaved periods

## The problem

`./dev bench move` compared 1.5 s before a move with the move itself. Half of its sham moves, in which nothing happens, broke the
bound, because a machine's speed wanders from second to second. It stated load as a share of saturation, and "half" left the hottest
shard 97% busy. A case took minutes. Nobody could tune by it.

## The options

| design | result |
|---|---|
| longer stretches before and during | Drift grows with the distance between them. A review cut shams from one recording: 38% read within 1.2x with 5 s and 12 s, and 95 to 98% with fifty pairs of 0.1 s. |
| histograms for every 10 ms, cut into periods afterwards | Not built. It blurs a period of 0.1 s by a tenth, and a case would have thousands of histograms. |
| **the driver marks periods as they begin, in random order** | Chosen. `gimbal bench --driven` already filed each request under the period in which it was due. |

Rest does not poll the coordinator and a sham does, so a disturbance by the benchmark itself voids the case. The servers' metrics are
read on another thread after each mark, since reading them first would add milliseconds of rest to every move.

## Against an independent ruler

That one has a generator of its own. Both ran at e345590c, when moves were still held to 32 MB/s, in turn on a quiet machine of 32
cores: six servers of two shards, auctions at 1 M keys a second, two ranges at once. The host took 1.9% of the CPU time in the first run.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| pooled ratio: ours; theirs | 2.07; 2.06 | 1.62; 1.84 | 1.80; 1.84 |
| median period | 1.75; 1.83 | 1.37; 1.43 | 1.60; 1.71 |
| MB/s | 18; 19 | 20; 21 | 22; 21 |
| shams' median period, furthest from 1 | **1.15**; 0.91 | **0.82**; 1.02 | 0.96; **1.11** |
| p99 at rest, µs (ours pooled, theirs the median period's) | 1,920; 913 | 1,050; 767 | 972; 751 |

The ratios agree, but three of the six cases were void. Ours had only 12 or 13 rounds, since each move took 0.4 s. Of six more
cases with 15 to 21 rounds, one was void, in the run with stolen time.

## Wrong guesses

- **That a rate found once would hold.** Asked for 60% busy, three runs had 59%, 69% and 72%, at 415,000 to 595,000 keys a second.
  The rate is now corrected by up to 4% between rounds.
- **That only the moving range's own keys move.** The other records put 2.6 MB into its 64 slots, so "5.5 MB" moved 7.6.
- **That a spinning generator adds little.** Its lag had a p99 of 315 µs where requests had 497, since it sends an auction's messages one
  by one. That pulls ratios towards 1: the same case read 1.09 for all requests, and 1.30 inside the servers. Both are printed.

## What went

The emergency and repair cases, the mode for Redis, `move-report` and `grow`. `failover` and [the bad day](a-bad-day.md) have repairs,
a hot region, Redis and many machines. Nothing now times the relief of a source that is past saturation, or counts the bytes that growth copies.

## Reading its output

```sh
./dev bench move                                   # short and long moves, with the hottest shard 60% and 90% busy
./dev bench move each/mb=10000/moves=3 each each/busy=90/mb=300   # the bound, move by move: 18 minutes, and 128 GB is enough
./dev bench move long/gimbal/disk drain grow/tls   # --help lists the words of a case; --all covers them
GIMBAL=old/gimbal ./dev bench move short/rate=650K/mb=5
./dev bench move whole/mb=20000/rate=1M --at c1:7400   # on a running cluster, from a machine of its own
```

A machine's speed wanders, so a stretch before a move differs from one during it even if nothing moves. The benchmark
therefore runs rounds of three periods in random order: a move (or one wave of a long one), a *sham* that only polls the
coordinator, and rest. A case takes about 30 s, on six servers of two shards and a spare core.

Slots with half a server's share of the requests go back and forth between two equal servers. A move lasts from the command
until the target owns the slots with three complete copies. `drain` and `grow` are compared with the cluster at rest without
that server, and also with it; their moving slots are not reported apart.

| figure | |
|---|---|
| ratio | the highest of the four pooled ratios. The promise is 1.5 |
| pooled | p99 in all the moves over p99 in all the rests: of all requests, the moving slots, writes and whole auctions |
| median period | the same for the median period. If it is far below the pooled ratio, a few stalls decide that |
| shams | the same two for the shams. If their median period is off by more than 1.1 either way, the case is `VOID` |
| freeing | the pooled ratio from each move's end until the source has freed its memory, and for at least `--freeing` |
| whole moves | each whole move's own ratio, as the median and the worst, and the worst second of any |
| % busy | the share of its time that the hottest shard spent on requests |
| p99 inside | by the servers' own histograms, which leave out the network and the generator |
| lag | how late the generator sent. It is part of every latency, so a large lag pulls ratios towards 1 |
| bare stream | one TCP stream between two of the servers' CPUs, by `iperf3` |

The kind `each` judges whole moves one by one, at a fixed rate. Each stands between two shams, one as long as the move before and one as long as itself, and is compared with the rests beyond those.
It prints `sham [move] sham` for every move, each the highest of the four ratios. A move is void, and counts neither way, if one of its shams is off by more than 1.5; so a fifth more are made than are asked for.

To compare two programs, let `busy=` find the rate once, and give both that `rate=`. Choose `mb=` so that a short move takes
0.1 to 0.3 s: longer periods mean fewer rounds, and more void cases. Judge a change by three runs in turn on a quiet machine.
