# The tail of a fast move

**Problem.** With [segments](slots-move-as-segments.md), a move ran at 1.2 to 1.5 GB/s where the goal is 1.5, and a drain read about twice the p99 at rest. Nobody had measured why.

## Method

A tracer noted each span of a shard over 50 µs, each handover and fill, and each auction with the slot of its last key. A script then gave each auction over 1.2 times the p99 at rest its likeliest cause.
Both are in the history, as `lab/`. Unless it says otherwise, a figure is from a virtual machine of 32 CPUs (AMD EPYC, two threads a core) that ran nothing else, over loopback, without disks.
Six servers had two pinned shards and a spare CPU each, and sixteen stock clients ran auctions of 40. A ratio is the worst of four p99s over that at rest.

## What slow auctions were made of

| % of all auctions | a drain, a few tablets at a time | a drain, all together | a move of 5 GB, 62% busy | at 90% |
|---|---|---|---|---|
| slow | 2.7; 2.6 | 3.6; 3.2; 8.9 | 1.2 | 2.0 |
| behind an install, or in a handover | 1.2; 1.0 | 0.3; 0.7; under 1.2 | none listed | none listed |
| the generator was late | 0.5; 0.6 | 0.5; 0.4; under 0.6 | 0.5 | 0.7 |
| the rest: a miss, or a queue with no long span | 1.0; 1.0 | 2.8; 2.1; over 7 | 0.7 | 1.3 |
| the median auction, at rest and then, µs | 145, 192; 131, 200 | 146, 240; 139, 202; 133, 232 | 149, 187 | 235, 324 |

**Handovers were under half of it.** A new member makes a copy and a store for each slot, on heap that it must fault in: 0.4 ms for a tablet of 340 slots, and 1.3 ms for 2,048 on another machine.
An auction meets every shard, so 24 of those in a second are its slowest hundredth. A tablet among sixty servers has some ten slots, so this is a small cluster's cost.
**A drain now begins all its tablets together**, which makes them one pause of 4 ms. It waits 40 ms first: without that, five drains in a row copied 25% more than they had to, since the first sent all it had to the other four.

| drains of 2.4 to 2.6 GB, at 50% busy | MB/s | ratio |
|---|---|---|
| a few tablets at a time, with the old relay | 2,634; 2,435 | 1.87, 1.59 |
| all together, with the relay as below | 2,981; 3,148; 3,400 | 1.56, 1.60, 1.96 |

So that was faster, and **no better for the tail**: the median auction rose by half. In turn with 0.3.0, where uneven memory left few fillers, three such drains ran at 1.7 to 1.8 GB/s and read 2.24, 2.47 and 1.63.
0.3.0's ran at 0.45 to 0.59, and read 1.47, 1.39 and 1.42.

**Wrong guess: the hardware.** Shards of the donors were 10 points busier, though their own part was under one. A loop of additions runs at 53 to 62% of its speed when all CPUs spin, so we suspected that relays share cores with shards.
Stand-ins on the same spare CPUs, with nothing moving, refute most of that:

| at 520,000 keys a second | ratio |
|---|---|
| nothing: the status is polled | 0.99, 1.01, 0.95 |
| additions on four spare CPUs | 1.06, 1.29 |
| the same on all six | 1.11, 1.49, 1.11 |
| three bare TCP streams, 1,650 MB/s in all, from memory to memory | 1.11, 1.15 |

**The ratio follows the share of keys that can miss**, at much the same rate of bytes:

| a default move, at 520,000 keys a second | waves | MB/s | ratio |
|---|---|---|---|
| 9.9 GB | 16 | 1,628; 2,078 | 1.28, 1.16 |
| 2.5 GB | 4 | 1,383 to 1,697 | 1.45, 1.84, 1.68, 1.36, 1.46, 1.57 |
| 100 MB, nineteen times, with 48 clients | 1 | 1,025 | 2.83 |

The clusters also held different amounts of other data. The last also has its handover, and a redirection of every client, within a tenth of a second. 0.3.0 hid those by making such a move last two seconds.

**Taking the misses away confirms it.** These ran in turn in one cluster each, on a host that took up to 1.6% of the time; two further runs, with three moves of 2.5 GB in 16 waves, were lost to it.

| | MB/s | ratio |
|---|---|---|
| a drain at 50% busy, whose new owners serve while they fill | 2,788; 2,894 | 2.69, 2.49 |
| **the draining owner serves until they have filled** | 2,357; 2,911 | 1.68, 1.64 |
| a complete backup becomes the owner for good, as on SIGTERM | 3,183 | 1.32 |
| 100 MB, ownership first; eleven moves pooled | 910 | 2.61 |
| the same, copy first; ten | 903 | 1.96 |
| the same, ownership first in eight waves; seven | 511 | 1.86 |

A drain now copies first where its new owner has to fill. That costs those tablets a fourth member and a second handover, and **still misses 1.5**.
The third row may not, but it is one run. It also leaves all the drained server's requests with its backups until the balancer spreads them, and leaves a pause no waves to hold. It is the next thing to measure.
Growth shows the same. One server of six was given 0.9 GB at 420,000 keys a second, in one run each way: **4.47** at 907 MB/s with ownership first, and **2.27** at 935 when the balancer's steps copied first. That is not the default yet; it is one condition in `ChooseWay`.
Two more drains, to a complete backup and as they are, read 3.2 and 6.2, but the host made both void.
A move of a tenth of a second misses the bound in every way that we have.

**At 90% busy a single move cannot be judged on this machine.** At one rate, the hottest shard was 82 to 97% busy from one rest to the next. The rests before and after a move differed by up to 2.2, and shams read up to 1.28.
The tracer found no long span of the move's own there. At 60% the source's shards spent 50 to 60 ms a GB on freeing and compacting, and the target's 20 to 30 on chunks.

## The relay

| ms for each GB, at the target | before | after | by |
|---|---|---|---|
| unpacking, checking and hashing | 210 to 236 | 130 to 161 | The delivery keeps the buffer that the frame was read into. SipHash takes four keys at a time, in vectors. |
| the index | 127 to 143 | 97 to 119 | Two passes of a byte each, for one of eleven bits, whose sums cost more than the entries. |
| filling blocks | 86 to 94 | 63 to 78 | Stores that pass the cache. |
| all, with the kernel, at 60% busy | 692 | 522; later 461 to 587 | A frame is read in one call, not four. |

The ranges are over moves and drains. The changes went in together, so each row is that part's own time. A later change to the first, which copies a key's view field by field, took the survey alone from 132 to 115 on another machine:
the processor had waited for two stores before each wide load.

**Not built: receiving into the blocks themselves.** Segments need headers between them, and their bounds are known only after the survey, so the kernel's copy cannot be the last one without a new format.
The copy that is left takes 63 ms of 461. A second relay would need a second spare core. **Tried and dropped:** prefetching blocks' headers before adopting or freeing them gained nothing; freeing takes 13 ms a GB either way.

## Where the time goes

| | took, s | the limit, s | half; 90%; the last tablet, s | what binds |
|---|---|---|---|---|
| 9.9 GB, a cluster's first move | 6.1 | 4.9 | one target | Its spare CPU: the relay for 75% of the time, and the pager's clearing of pages for 23%. |
| 9.9 GB, the next | 4.8 | 4.9 | | The relay, for 96%. |
| 9.9 GB at 1,150,000 keys a second | 6.9; 7.3 | 4.9 | | The relay for 80%. Probably the shards' share of 3% for the rest. |
| a drain of 2.6 GB among six | 0.89 | 0.26 | 0.66; 0.86; 0.86 | Five relays, each of which also gives. The last had most tablets, we suppose. |
| growth from 6 to 12, of one shard each, 4.6 GB | 2.25 | 0.38 | 1.40; 2.12; 2.20 | The balancer, which took 74 handovers, [a few at a time](few-copies-at-a-time.md). |

The limit is one bare stream, of 2,030 MB/s, for each server that fills.

## The goals, and what binds

| goal | reached | half; 90%; the last | what binds |
|---|---|---|---|
| 10 GB on one machine at 1.5 GB/s, within 1.2 times the p99 | At 60% busy, 1.6 and 2.1 GB/s at 1.28 and 1.16. Near saturation, 1.4 at 1.40 and 2.04. With disks, one run read 159 MB/s at 3.24, and was void: its shams read 1.55. It was not traced; 2.5 GB had moved at 1,398 MB/s. | one target | The target's one spare CPU, as above. |
| none of 20 whole moves over 1.5 | Missed: five of twelve moves of 2.5 GB were over. Of 500 MB, **all 22 that counted were over, at each of two loads**: 1.54 to 3.51 at 520,000 keys a second, and 1.73 to 7.43 at a million (`each/moves=20`, one series each, on 0b3f750f). 0.3.0 missed in one of five moves of 300 MB, at a fraction of the speed. | one target | The share of keys that can miss. |
| a drain within twice the limit, and 1.5 | Missed on one machine: 3.4 times the limit, at 1.64 and 1.68. [Among 21](a-pace-for-each-link.md#among-21-servers), 1.6 and 1.0 times the limit. | 0.66; 0.86; 0.86 s | Relays that both give and take. |
| growth, likewise | Missed: 5.9 times the limit, at 3.46. | 1.40; 2.12; 2.20 s | The balancer's steps. |
| a repair, likewise | 4.2 GB took 1.6 to 2.3 s from the kill, at 1.31 to 1.40. Its limit was not counted. | not recorded on one machine | Not traced there. On shared CPUs, [its packets](what-a-repair-costs.md). |
| 20 GB between machines, at 70% of bare streams | Met among 21: 95% and 81%. [At full size](where-the-time-goes-at-full-size.md) one run had 77% of one stream, and the last was stopped at 92% of its bytes. | at full size, of the bytes: 56; 115; 143 s | The tunnel, and sources that limp. |
| two crashes, within twice the limit | Among 21, met in two runs, whose limits were too long, and missed in one, at 2.4. At full size 2.3, and then no end in 200 s. | 6.0; 17; 32 s among 21, and 57; 92; 95 s at full size | One filler with most of the work; the survivor's link; and in the last run, fillers whose hosts took their CPUs. |

## Other cases, each once or twice

| | MB/s | ratio |
|---|---|---|
| 2.5 GB with disks, 61% busy | 1,398 | 1.53 |
| the same at 95% | 902; 931 | 1.73, 1.55 |
| 2.5 GB with TLS, 61% busy | 853; 883 | 1.36, 1.48 |
| 0.6 GB with no spare core, 59% busy, in one wave | 119; 242 | 1.63, 1.67 |
| that growth, over the rest before it | 2,042 | 3.46; for half of the slow auctions the generator was late |

## Disks

These are from a busy machine with a slower disk, for one shard with 1 GB.

**Loading does not use the builder, since it would gain nothing.** Images loaded at 1.15 GB/s, and `dd` read the same files at 0.83. Entries loaded at 0.43 GB/s, against 0.76. They are what binds, and they come one record at a time, in no order of slots.

**Saving still copies on the shard.** A scribe that read pinned segments would hold its pins for as long as a disk hangs, and stop compaction meanwhile. The relay could gather them, into blocks whose places in the stream are already fixed; that is not built.
The limit of 200 MB/s no longer holds once a shard has stopped. A restart just after a fill went from 5.6 to 5.8 s, to 3.2 s, in three runs each.
