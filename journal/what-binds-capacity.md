# What binds capacity

**Problem.** Capacity for stock clients was 1.06 times that of 60206d1, and the goal is 1.4. **It is still missed.**

## A wrong guess

We expected replication's packets to be the cost. Near capacity a connection writes about 185 times a second, so it passed for a loop, and its writes never waited for [a tick](cheap-writes.md).
The commit "Try other rules for which writes wait for a tick" has the variants below. They took turns twice on a quiet machine, in [the usual set-up](../docs/benchmarks.md#capacity), with 1.2 s at each rate.

| | p99 in ms at 1.9 M keys a second | at 2.2 M | packets a key at 1.9 M | saturation, M |
|---|---|---|---|---|
| as it was | 3.3, 3.6 | 6.1, 5.0 | 0.58, 0.60 | 2.70, 2.74 |
| A: a loop is 500 writes a second, not 100 | 3.5, 2.0 | 5.6, 3.6 | 0.57, 0.59 | 2.59, 2.89 |
| A, and B: a request behind a write does not hurry it | 3.0, 2.4 | 4.0, 4.8 | 0.56, 0.59 | 2.64, 3.17 |
| A, B, and C: ticks from 55% busy, reaching 400 µs at 75% | 2.4, 1.9 | 3.5, 3.6 | 0.56, 0.58 | 2.89, 2.97 |
| A, C, and D: inputs of up to 1 KiB share a prefetch | 2.4, 2.1 | 3.9, 4.8 | 0.58, 0.59 | 2.71, 2.78 |
| A, B, D, and C with 700 µs | 2.7, 2.1 | 4.7, 2.8 | 0.55, 0.55 | 2.56, 2.88 |

An auction and its five writes are 45 keys, in 11 requests and 11 replies: 0.49 packets a key. So replication was already only about a sixth of the packets.
We kept A, and a part of C: ticks begin at 62% instead of 70%, which leaves them out of the load at which moves are judged. Neither B nor D showed a gain beyond the noise.

Before that, at 97d6fac1, capacity was 1,925, 2,020 and 1,996 thousand keys a second, beside 1,684, 1,885 and 1,957 for 60206d1, and 1,082, 1,284 and 1,415 for Redis.
The mixture that we kept was not timed beside its parent, so its own gain is not established. In the later series 60206d1 held no rate above the first one tried, which may understate it.

## The roofline

In a profile of saturated one-thread servers, sending had 31% of the samples, receiving 17%, polling 2%, and waiting for records 9%. No other function in user space had 2%.
So with no work at all outside the kernel, saturation could not quite double. A gain of 1.4 needs three fifths of that work gone, and it has no large part.
The generator's 14 cores are 70 to 78% busy at saturation too. Sending from the server's spare core was not built: a third shard would use that core as well.

## Other loads

The same generator and servers, with 2 M records and auctions of 40, at b220a0d5. Capacity is in thousands of keys a second, from three runs in turn on a quiet machine, with 1.2 s at each rate. No answer was wrong.

| | Gimbal | Redis, which does not wait for its replicas | by the medians |
|---|---|---|---|
| half of the keys are written | 674, 814, 793 | 542, 593, 621 | 1.34 |
| a third are written or inserted, with a lifetime of 5 s | 882, 669, 927 | 521, 555, 554 | 1.59 |
| Zipf 0.99 | 1,665, 1,698, 1,722 | 1,170, 1,106, 1,205 | 1.45 |

## The goals

Figures are from the entries linked, unless they are in [benchmarks.md](../docs/benchmarks.md#capacity).

| | goal | measured | what binds |
|---|---|---|---|
| capacity for stock clients | 1.4 times 60206d1's; 2.5 times Redis's | **1.13; 1.5**, on a noisy host | the kernel's work for clients' own packets |
| write-heavy, expiring and skewed loads | twice Redis's | **[1.3, 1.6 and 1.5](#other-loads)** | the same, and that each write waits for two backups |
| keys a second for a core, Gimbal's client | 100,000; 150,000 with datagrams | **[p99 of 7 to 9 ms at 100,000](cheap-writes.md)**; 0.4 ms at 56,000 | the same; [datagrams gained too little](reads-over-datagrams.md) |
| CPU for a write, with p99 within 2 ms | 35 µs | **[51 µs at 56,000 keys a second, 69 to 93 at 28,000](cheap-writes.md)** | a message that wakes a shard costs about 30 µs |
| `CLUSTER SLOTS` after a week | 64 KB | [about 56 KB](placing-slots-on-servers.md) | |
| 1,000 servers | all threads work; turns of 100 ms | [all do; 70 ms](placing-slots-on-servers.md) | |
| each command, over Valkey with `WAIT 2` | 0.8 | **[0.76 for a large `HSETEX`; 0.2 to 0.6 for large collections in pipelines](commands-beside-valkey.md); less for `PFCOUNT`** | a lookup for each level of a tree; whole pages in the log |
| a large hash's `HSET` | 2 | **[1.35](commands-beside-valkey.md)** | the kernel: even `SET` has only 1.56 |

## Not built

- **Forwarding by an old owner.** It was to spare clients a reload of the map for each handover. With the small map, two handovers a second [raise their p99 1.19 times, and shams 1.09](one-node-for-each-server.md#measured).
  That leaves little for a second hop on every moved request to gain.
- **Fewer peers after balancing.** A shard still has about eleven after a day.
