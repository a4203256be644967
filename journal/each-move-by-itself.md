# Each move by itself

**Problem.** The bound of 1.5 is promised for each move. [The pace](the-tail-sets-the-pace.md) kept it for many moves taken together, while single ones read 2 to 11 times, and nobody knew why.

**Method.** `./dev bench move each` puts every whole move between two shams. A throwaway build took its constants from shared memory, so that variants took turns, two moves at a time.
It also noted each late request, and each turn of a shard or generator of over 0.5 ms: what ran in it, and whether the thread had been preempted, had slept, had faulted or had lost its CPU to the host.
All figures are from quiet virtual machines of 32 cores. In the trials, shams and rests were cut to a second or less. A ratio is the worst of the four p99s.

## Where the late requests waited

| as it was | MB/s | moves over 1.5 | shams over 1.5 |
|---|---|---|---|
| 500 MB, 60% busy | 877 | 5 of 12, up to 3.3 | 1 of 24 |
| 100 MB, 60% | 414 | 7 of 20, up to 2.2 | 1 of 40 |
| 300 MB, 90% | 229 | 3 of 12, up to 2.1 | 1 of 24 |
| 8.2 GB, 60% | 393 | 0 of 2: 1.23, 1.21 | 0 of 4 |

So it was not only noise. In the bad moves of 500 MB, **63 to 88% of the late requests had waited for a shard that stood still**, for up to 3.5 ms. Handovers had 15% at most.
No slice is that long: the thread was ready, and the host had taken its CPU. The longest slices were those in which a donor rang its relay's bell. The relay slept after 0.5 ms without work, so its core halted,
and waking a halted core goes through the host. We take it that the host then runs the woken core in the waker's place; we cannot see that side. Shards woke the pager in the same way.

A move of 0.3 s is decided by one stall of 3 ms, since an auction meets nearly every shard. That is why short moves were bad and long ones were not.
Table growth, freeing and redirects did not show among the causes. Shards' own page faults did so seldom.

## What each change gained

Moves of 400 MB at 60% busy, 8 to 10 of each, on a host that was noisy at times: 13 of 72 shams were over 1.5. Stalls are in milliseconds a second, summed over all shards. At rest they were 17.

| | CPU lost to the host | in bells | median: all, moving, writes, auctions | the worst that was not void |
|---|---|---|---|---|
| as it was | 92 | 16 | 1.16, 1.25, 1.21, 1.25 | 11.8, the machine's first move |
| **relay and pager look for work themselves** | 6 | under 1 | 1.10, 1.19, 1.17, 1.10 | 1.48 |
| that, and the relay never sleeps | 20 | | 1.12, 1.25, 1.25, 1.14 | 1.74 |
| that, and no page is given back | 40 | | 1.15, 1.29, 1.26, 1.53 | 2.11 |

Much of the 92 probably fell into two moves. With the slower pace below, shards that woke their helpers lost 15, and spent 7 in bells; those that did not lost 10, as at rest. The relay and the pager were not tried apart.

Then the pace, with nobody woken, and 7 to 9 moves of each:

| | seconds | median | over 1.5, not void |
|---|---|---|---|
| 500 MB at 60%: at least 2 s | 2.0 | 1.10, 1.15, 1.22, 1.21 | 2.02, the machine's first move |
| a quarter of the share, and a floor of 1% | 0.8 | 1.19, 1.34, 1.30, 1.23 | 1.94, 2.55, 2.91 |
| **both** | 2.0 | 1.04, 1.06, 1.10, 1.06 | none |
| 400 MB at 85%: at least 2 s | 2.0 | 1.22, 1.29, 1.22, 1.28 | none |
| a quarter of the share | 2.3 | 1.23, 1.36, 1.23, 1.29 | 1.85 |
| **both, and credit for one slice** in place of 250 µs | 2.7 | 1.03, 1.08, 1.03, 1.05 | none |

**Wrong guesses.** A smaller share does nothing by itself: it leaves a move short enough for one stall. Chunks of 16 or 32 KiB cost speed and showed no clear gain.
And the last row flattered: the series below, with four times the moves, has a median of 1.27 at that load.

Repairs, shards that do their own bulk I/O, and the saving of a finished fill keep the old share. Unpinned servers still wake their helpers, which would otherwise poll on the shards' CPUs; they were not measured.

## The series

Of 8fd03fdd, once each, in this order on one machine. Each entry is `sham [move] sham`. Bold is a miss, and *v* is void.

**10 GB, ownership first, 58% busy:** 321 MB/s. 1.19 [1.22] 1.07; 0.97 [1.05] 0.95; 1.01 [1.06] 0.96. The worst second read 7.1, and freeing 1.18.

**500 MB, 57% busy:** 250 MB/s. The worst second read 7.8, and freeing 1.10.
0.97 **[2.24]** 1.05; 0.98 [1.26] 1.12; 1.16 [1.24] 1.05; 1.70 [1.03] 1.02 *v*; 1.04 [1.05] 0.88; 1.05 [1.06] 1.10; 1.25 [1.32] 1.04; 1.14 [1.12] 1.22; 1.05 [1.22] 1.11;
0.95 [1.02] 0.92; 1.17 [1.27] 1.16; 1.06 [1.22] 1.03; 1.08 [1.23] 1.05; 1.09 [1.08] 0.97; 0.93 [1.04] 0.93; 1.08 [1.27] 0.91; 1.17 [1.20] 1.12; 0.99 [1.06] 1.02;
0.93 [0.99] 0.91; 0.93 [1.05] 0.94; 0.98 [1.11] 1.05; 1.01 [1.08] 1.09; 1.02 [1.15] 1.05; 1.03 [1.18] 1.01; 1.09 [1.35] 1.18; 1.08 [1.35] 1.00; 0.96 [1.20] 1.08;
1.00 [1.25] 1.12; 1.10 [1.32] 1.10; 0.94 [1.20] 1.02; 1.10 [1.25] 1.00; 1.17 [1.26] 1.10; 1.02 [1.09] 1.07; 1.12 [1.08] 0.97; 0.95 [1.05] 1.01; 1.04 [1.14] 1.10.

**300 MB, at the rate found for 90%,** which then kept the hottest shard 84% busy in the median rest: 131 MB/s. The worst second read 4.1, and freeing 0.95.
1.00 [1.33] 0.81; 0.81 [1.02] 0.82; 0.83 [1.01] 0.84; 0.96 [1.30] 1.13; 0.99 [1.36] 0.89; 0.92 [1.26] 1.45; 0.98 **[1.64]** 1.21; 1.13 **[1.70]** 0.95; 0.97 **[1.51]** 1.27;
1.07 [1.47] 1.06; 1.43 [1.31] 0.79; 0.75 [1.23] 0.92; 0.85 **[3.18]** 1.07; 1.13 [1.41] 0.82; 0.81 [1.03] 1.43; 1.56 [1.47] 1.22 *v*; 1.34 [1.21] 1.05; 1.55 [1.26] 0.94 *v*;
0.72 [0.91] 0.90; 1.35 [1.13] 0.71; 1.03 [1.29] 1.39; 0.74 [1.17] 0.98; 0.90 [1.19] 1.15; 1.34 [1.42] 0.99; 1.58 [1.97] 1.32 *v*; 1.42 **[2.00]** 1.06; 0.88 [1.11] 1.20;
0.94 [1.40] 0.91; 0.70 [1.12] 0.87; 0.58 [1.15] 0.76 *v*; 0.70 [1.08] 0.91; 0.84 [1.07] 0.87; 0.89 [0.97] 1.00; 1.01 [1.16] 0.91; 0.99 **[1.51]** 1.25; 1.09 **[1.77]** 0.91.

## Every other run of the new pace

| | MB/s | ratios |
|---|---|---|
| 300 MB at 88%, a machine's first case | 108 | void, with 3% of the CPU time stolen and shams of 2.1. Twelve moves read 0.07 to 31 |
| 500 MB with disks, 57% | 228 | 1.22, 1.03, 1.08, 1.04, 0.97, 0.97 |
| 20 MB, 55% | 85 | twelve moves of 1.06 to 1.36, three of them void |
| 100 MB under Gimbal's client, 53% | 87 | six moves, the worst 1.23 |
| two drains of 465 MB | 130 | void, with shams of 1.11; the worse read 1.63 |
| an independent generator, no shams: 546 MB from a hot source, 500,000 keys a second | 334, 335, 329 | 1.07, **1.71**, 1.49 |
| the same at 1.2 M | 171 | **2.45** |
| the first move of six new clusters on one machine, traced | 244 to 252 | **4.05**, 1.15, 1.37, 1.06, 1.20, 1.18; in the first two the shams were off by 1.1 or more |

## What is left

- **A cluster's first move**, above all a machine's first: 2.02, 2.24, 4.05 and 11.8. In the trace of the 4.05 the host took CPUs throughout, and a shard of the source *slept* for 9.8 ms inside one turn.
  We suspect memory that the host has yet to supply, and a shard's `malloc` waiting for the process's memory lock, which the pager takes to change the size of pages. Neither is confirmed. Next: record what that shard sleeps on.
- **90% busy is not shown to be better than it was.** The rest itself wanders between 0.6 and 1.6, and the median move adds a quarter. In the traced misses most late requests met no stall, or only turns of under 1 ms.
  A copy-first move gives each write a fourth member however slowly it goes, and probes cost the shards about a request each. Neither is within the share.
- **A source near saturation.** At 1.2 M keys a second the independent generator's source was mostly 94 to 97% busy. In one cluster, p99 before the moves ran from 1.2 to 16.5 ms, and four shams read 1.17, 1.31, 2.42 and 1.03.
  Four default moves read 1.64, 0.57, 6.48 and 1.39. Pulling from the backups only, with a quarter of the probes, gave 1.52, 1.60, 1.07 and 4.04; that with a floor of 0.3%, 60; going through the backups, 1.78 and 1.11. None was kept.
- A move of a few megabytes is little more than its two handovers, and was not measured. Nor was a move between machines.
