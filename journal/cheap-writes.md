# Cheap writes

## The problem

In Kestrel's shape a shard has 25,000 reads and 3,100 writes a second. Writes were a ninth of the keys and over half of the CPU time. Besides the client's request and
reply, each cost four packets between servers, and each packet a send, a receive and often a wake-up. [Gathering](gathering-entries.md) did not help, since it ends at the first idle turn.

`./dev bench writes` measures this. A write's cost is what it adds to the same reads without writes.

## The design

A link sends what *can wait* once a tick: entries one way, acknowledgements the other, in one packet. The tick counts from the link's last send, so on a quiet link nothing waits.
Three rules keep the delay away from those who would feel it.

- **The tick follows the load**: none below 15% busy, and 700 µs from 40%.
- **A connection that writes in a loop never waits** (`shard/write_pace`), because its latency is its throughput.
- **A write is hurried when a reply depends on it**: a read that meets it, or any request behind it on an ordered connection. The owner then sends an empty `Append` that
  cannot wait, which flushes both directions of both links.

## What it gains

Three servers on a quiet virtual machine of 32 cores, with Gimbal's client and 500 clients a shard; medians of three rounds in turn. Shards slept when idle. *Busy* time leaves out sleeping and waking.
These are from before the alarm, below.

| keys a second for a shard; threads | CPU for a write, µs: without / with ticks | busy, µs | writes' median, µs | writes' p99, µs | reads' p99, µs |
|---|---|---|---|---|---|
| 28,000; 1 | 112 / 93 | 103 / 65 | 259 / 1,034 | 638 / 1,669 | 342 / 408 |
| 28,000; 4 | 121 / 111 | 113 / 82 | 347 / 1,084 | 851 / 1,812 (once 6,685) | 371 / 429 |
| 28,000; 1; a stock client | 73 / 73 | 70 / 49 | 239 / 956 | 660 / 1,504 | 290 / 296 |
| 56,000; 1 | 59 / 51 | 53 / 41 | 385 / 991 | 1,056 / 1,571 (both once over 4,000) | 405 / 397 |
| 100,000; 1 | 25 / 25 | 28 / 31 | 969 / 1,239 | 8,694 / 10,886 | 7,204 / 8,758 |
| 1,000 writes a second alone | 265 / 269 | 182 / 180 | 252 / 260 | 418 / 422 | |

**The goals of 35 µs a write and 100,000 keys a core are missed.** A write went from 6.8 packets to 4.3, and the client's request and reply are among those. Judging by the reads alone, a message that wakes a sleeping
shard costs about 30 µs here, so no replication could have met the first. At 100,000 a shard is 95% busy, its turns batch by themselves, and ticks gain nothing: they buy spare time, not capacity.
Fifty clients in a closed loop ran 12% slower with ticks in this run, and as fast as without in two others.

**The alarm.** CPU time fell by much less than busy time. The tick was the deadline of every sleep, so each sleep set the hardware's timer and cancelled it. One `timerfd` for each tick
took a write from 78 to 72 µs, and in a second series from 81 to 69, against 86 without ticks. Those ran on quiet cores of a busy machine.

## Few peers, or one link for each pair of servers

| 28,000 keys a second for a shard | CPU for a write, µs | busy, µs | packets |
|---|---|---|---|
| three threads, no ticks | 117 | 118 | 6.6 |
| **a tick for each pair of shards**, with two peers a shard | 104 | 95 | 4.7 |
| one packet a tick for each pair of servers | 89 | 92 | 4.2 |

The last row is dfeb6cef, "Try one packet a tick for each pair of servers", measured on an earlier base; bf0a65fb removes it. It saves only 3 µs of busy time. Its lead in CPU time is about what the alarm later gained, and
probably has the same cause, since only one thread of three had a tick; we did not compare them again. Overloaded, at 70,000, its p99 was 14 ms against 40. We kept links between shards because
the other makes every write, a lone one too, cross threads four more times, and lets one slow thread hold up the server. Eight servers in the old layout and nine with two peers a shard cost the same,
within 10%, with ticks or without.

## ONCE

A named write also looks up its outcome and its slot's floor, and stores a second record on each copy. None of those was prefetched, nor was any request that another thread had forwarded.
With that mended, a pipelined write of Gimbal's client went from 8.5 to 7.4 µs over three copies, and a plain one from 5.3 to 4.4. So it costs 1.7 to 1.8 times a plain one, down from 2.6 at
the start of this work; **the aim of 1.2 is missed**. About a sixth of it is the index. A queue of outcomes outside the index would save that, but a repeat would then have to search it. We did not build that.

Its memory does level off. At 75,000 named writes a second a server grew from 340 MiB to 720 at 90 s, and stayed between 727 and 748 until 240 s. That is about 70 bytes for each outcome.
Forgetting them takes a twelfth of the CPU time. Raising several slots' floors in one slice gained nothing, and is not in the program.

## Plain writes against 60206d1

CPU time over three copies, in µs; medians of three rounds in turn, on quiet cores of a busy machine.

| | 60206d1 | 731c4f01 | now |
|---|---|---|---|
| one at a time | 60 | 63 | 59 |
| pipelined | 3.9 | 4.8; in a second series 3.7 | 4.9; 4.4 |
| pipelined, with disks | 3.2 | 3.7 | 3.9 |
| 100 KB | 191 | 192 | 204 |
| 100 KB, with disks | 189 | 197 | 176 |

**Pipelined writes are still about a fifth dearer.** The prefetching only paid for the latches that let any thread read.

## What failed

These come from two series, on quiet cores of a busy machine.

| variant | five clients that wait for each write, writes a second |
|---|---|
| no ticks | 31,000 to 33,000 |
| every write may wait | 13,500 |
| the connection's pace decides, but the whole tick begins at 12% load | 19,600 |
| the pace decides, and the tick grows with the load | 39,500 |

The third row was a trap. A pool spreads a loop over many connections, so once the ticks had slowed it, each connection looked like one that seldom writes.

Letting the acknowledgements of hurried writes wait while their shard has more input gained no CPU time, and raised the median of 50 clients' writes from 470 to 700 µs.

## Ticks now wait for a shard that is short of time

Ticks bought spare time where there was plenty, with the writes' latency. They now begin at 70% busy, or 40% on a crowded CPU. In `./dev bench move short`, with both settings in turn, the writes' p99 at rest fell from 1,013 to 498 µs,
and the hottest shard was 60% busy either way. That p99 had flattered moves: their writes read 1.06 times it with ticks, and 1.35 without. In `./dev bench failover` a write's median is now 163 µs. We did not run `./dev bench writes` again.
