# Where moves stand against each goal

**Problem.** Moves had been measured almost only with stock clients' auctions, on warm memory. Most of what they are meant to keep had no figure on this release.

**Method.** `./dev bench move --seconds 14` (or 15), with default flags, on three quiet virtual machines of 32 cores. Unless a row says otherwise the case is `long/mb=1000` at about 60% busy.
A run is given as MB/s and the worst pooled ratio, and † marks a void one. No answer was wrong.

The first machine ran 620370de, and the third 09177201. The second, marked °, ran dc76eefc and the trace of 3d58f607, on top of 620370de. **Most rows have one run, and some runs have only two rounds.**

| goal | runs | verdict |
|---|---|---|
| 60% busy: 1 GB/s within 1.2 | 1,332 at **2.30**†. [Earlier](../docs/benchmarks.md#moves), 2 GB: 1,394 at 1.29. | The speed is met for large ranges on warm memory. 1.2 is **missed**. |
| 90% busy: 400 MB/s within 1.3 | 436 at 1.35†, but only 83% busy; 247 at 0.99†. 100 MB: 201 at **1.58**, and [twelve more runs](#the-miss-at-90-busy-is-not-new). | **Missed, and so is the 1.5.** |
| a drain, and growth, as fast | 134 at 1.13; 101 at 1.25†. One of each. | The speed is **missed**. |
| ioredis, node-redis and GLIDE within 1.5 | 16 waves: 1.13, 1.16, 1.02. Copy first: 0.88, 0.92, 1.11. Shams: 0.99, 0.86, 0.88. | Met, as [before](one-node-for-each-server.md), though two shams are beyond 1.1. |
| whole moves of many waves, against rest | `whole/mb=1000`, which copies first in one wave: 1,277 at 1.38†. [In 16 waves](#whole-moves-of-many-waves), 9 GB: 0.98†, 1.44†, **2.61**; 2 GB: 1.24, 1.33, **1.70**†. | **Missed, and so is the 1.5.** |
| Gimbal's client | 1,132 at 1.16. 100 MB: 348 at 1.16. | Met |
| the proxy | 351 at 1.18, but freeing read **1.83** | The speed is **missed**, probably for cold memory. Freeing was not measured again. |
| disks | 1,041 at 1.16†. 100 MB: 206 at 1.17. | The bound is met; the speed only in a void run. |
| cold memory | 373 at **2.75**†; 385 at **1.63**°; 366 at 1.30†; 428 at 1.12. 100 MB: 274 at 1.14°. | **Missed, and so is the 1.5.** |
| uniform keys | 1,377 at 1.48; 1,265 at 1.16†°; 1,255 at 1.27; 1,279 at 1.28; 1,343 at 1.36†. 100 MB: 380 at 1.25°. | Within 1.5, with no margin. 1.2 is **missed**. |
| 1.5 with TLS | 694 at 1.24†. 100 MB: 313 at 1.20. | Met |
| 1.5 with tiny records | 270 MB: 414 at 1.12 | Met |
| with large records | 1,582 at 1.47†; 1,371 at 1.45° | Met, with no margin |
| with large collections | 590 MB: 1,127 at 1.16 | Met |
| with mostly absent keys | 1,242 at 1.23 | Met |
| with deletion and expiry | 1,500 at 1.11 | Met |
| 20 GB between machines within 1.5, at half of a stream | [Earlier code](a-move-between-machines.md) read 2.2†. | **Not measured** on this release |
| `./dev demo` shows a fast move beside a control | 124 at 1.15, and controls of 0.98 to 1.01 | It has the control, but is not fast. |
| each change's gain, against 60206d1 and a507efa | [Only by another generator](pace-by-spare-time.md) | Each entry compares with the commit before it. |

## The miss at 90% busy is not new

96918789 had read 1.15 to 1.24 where 09177201 read 1.58. So we ran it in turn with 24948164, six times each, on a fourth machine: `./dev bench move short/busy=90 --seconds 15`.
The host took under 0.1% of the CPU time, no run was discarded, and no answer was wrong. A run has 10 to 14 moves. The rows are in the order of the runs.

| commit | thousand keys/s | % busy at rest | MB/s | all, moving slots, writes, auctions | shams | the worst single move |
|---|---|---|---|---|---|---|
| 96918789 | 1,318 | 84 | 281 | 1.50, 1.49, 1.41, **1.86** | 0.78† | 15.9 |
| 24948164 | 1,496 | 94 | 279 | 1.16, 1.09, 1.14, 1.18 | 1.15† | 1.65 |
| 96918789 | 1,259 | 90 | 255 | 1.17, 1.30, 1.14, 1.37 | 1.04 | 5.38 |
| 24948164 | 1,283 | 88 | 285 | 1.17, 1.30, 1.14, 1.32 | 1.08 | 1.63 |
| 96918789 | 1,487 | 89 | 219 | 1.02, 1.07, 1.01, 1.00 | 0.89† | 1.54 |
| 24948164 | 1,449 | 86 | 281 | 1.27, 1.33, 1.22, 1.31 | 1.09 | 1.59 |
| 96918789 | 1,587 | 92 | 272 | 1.42, **1.58**, 1.36, **1.54** | 0.93 | 2.21 |
| 24948164 | 1,392 | 89 | 190 | 1.35, **1.60**, 1.32, **1.56** | 0.87† | 5.84 |
| 96918789 | 1,573 | 91 | 242 | 1.34, **1.67**, 1.28, **1.51** | 1.09 | 2.07 |
| 24948164 | 1,249 | 89 | 263 | 1.18, 1.33, 1.14, 1.34 | 0.78† | 2.62 |
| 96918789 | 1,184 | 89 | 236 | 1.12, 1.18, 1.10, 1.25 | 0.92 | 1.50 |
| 24948164 | 1,396 | 93 | 224 | 1.34, **1.60**, 1.30, 1.50 | 1.04 | 3.26 |

**No regression shows:** the median is 1.48 for the older commit and 1.34 for the newer. The spread is too wide to call that a gain, or to rule out a small loss.
**But both miss the bound**, in two of four valid runs and in one of three. The three earlier runs of 96918789 flattered it.

## Whole moves of many waves

A fifth machine ran these two in turn on 24948164, at about 60% busy. By the coordinator's log, every measured move went ownership first in 16 waves. No answer was wrong.

```sh
./dev bench move whole/mb=9000 --seconds 40    # default flags
./dev bench move whole/waves=16 --seconds 20   # 2 GB
```

| size | moves | MB/s | all, moving slots, writes, auctions | shams | freeing | the worst move; second | % of CPU time that the host took |
|---|---|---|---|---|---|---|---|
| 9 GB | 2 | 418 | 0.98, 0.95, 0.89, 0.88 | 0.80† | 1.16 | 1.03; 1.79 | 0.4 |
| 2 GB | 3 | 723 | 1.13, 1.24, 1.13, 1.16 | 1.04 | 1.04 | 1.30; 1.36 | 0.0 |
| 9 GB | 3 | 1,030 | 1.22, 1.33, 1.35, 1.44 | 1.23† | 1.34 | 1.62; 2.72 | 0.3 |
| 2 GB | 3 | 726 | 1.17, 1.27, 1.27, 1.33 | 1.06 | 1.03 | 1.44; 1.65 | 0.0 |
| 9 GB | 3 | 1,123 | 1.41, **1.79, 1.99, 2.61** | 1.04 | 1.00 | 3.93; 9.88 | 0.5 |
| 2 GB | 3 | 587 | 1.29, 1.39, 1.46, **1.70** | 0.86† | **1.73** | 1.81; 2.22 | 0.6 |

**No valid run kept 1.2, and the only valid run of 9 GB read 2.61.** In that run the p99 of all requests rose from 392 to 552 µs, and no auction took over 10 ms.
The two runs in which the host took nothing kept 1.5. It took some in every run of 9 GB, so these runs cannot tell the host's share of the miss from the move's.

The reference is thin: one rest of at most 3 s for each move, which lasts 8 s or more at 9 GB. The time from a move's end until its source has freed the memory is counted apart, as freeing.

## A shard waited for the thread that asked for its metrics

Three of the first five cases read 1.8 to 4.0 in the tenth of a second after a wave, which begins with a reading of the metrics. `EventLoop::Post` rang its bell while it held the lock.
The thread that serves the metrics shares the spare core with the pager, whose faults take 7 ms on cold memory. If it lost the core in that call, the shard that it had woken waited as long.

The bell is now rung outside the lock (dc76eefc). In a unit test the loop slept twice for each task before, and sleeps once now. Freeing on cold memory has since read 0.90 to 1.13 in five runs.
**That does not prove the gain.** With the old code switched back on, one run read 1.01, and another 3.2 while the host took 3.2% of the CPU time; that one was void, at 6.87 with shams of 10.

## Cold memory

One core faults in 260 to 510 MB/s of pages that the host has never supplied, and a server here has one spare core. That is the speed.

In the run that read 1.63, turns of over 0.9 ms took 17 ms of each second, against 2 at rest. The worst lasted 2 to 3 ms, on several servers. Their samples lay all over the loop, and none of the commonest was a page fault or a lock.
So we believe that the host stops other CPUs while it finds the pages; it took 0.3% of the CPU time. **That is not mended.**

**Wrong guess: that shards outran the pager**, and took huge faults themselves. None of the worst stalls had one.

## Tried, and not kept

| | runs | |
|---|---|---|
| The pager never switches to small pages. | cold: 394 at 1.18° | Only 3% of its steps had been small, and the default later read 1.12. The switch showed no gain in speed either, so it is a candidate for removal. |
| Bulk data gets the cube of a shard's spare time, not the square. | uniform: 1,289 at **1.67**°; large records: 1,547 at 1.44°; auctions: 861 at 1.22° | It slowed only the workload that did not need it. |
| `--max-rate 600M`, in turn with the last three runs of uniform keys | 548 at 1.19; 554 at 1.43; 558 at **1.79**† | Less than half the speed bought nothing. |

## What binds

- **Speed at 60% busy is not bound by the shards.** With the cube, two workloads of three moved as fast as before. Small ranges and drains are held by [their least time](the-tail-sets-the-pace.md#handovers-came-too-often),
  and cold memory by the spare core. Building indexes off the shards would add to that core's work, so it is still not built.
- **The ratio with uniform keys does not follow the speed.** The worst series is mostly the moving slots, whose owner has a fourth member to send to while the range copies first. We did not isolate that; a member that joins but pulls nothing would.
- **The misses at 90% busy are not explained.** In the three valid ones of the twelve runs, the worst series was the moving slots, and whole auctions read 1.50 to 1.54.
- **Nor is the 2.61 of 9 GB.** Its worst second read 9.88, so trace long turns in that case first.
