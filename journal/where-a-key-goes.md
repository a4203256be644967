# Where a key's time goes

## The problem

After [the first round](the-request-path.md), 40-key batches ran at 1.8 times Redis Cluster, against a goal of 3. We expected the rest to be
replication's messages, and had ideas for fewer of them. A profile at saturation said otherwise: there were 0.18 packets for each key, where the floor has
0.15, and two thirds of the time was in user space. The one key in nine that is a write took about half of all the time.

The machine was a different one from the first round's: 32 virtual Intel Xeon cores, otherwise idle. Three one-thread servers, 2 M keys, disks on, 96 batches in
flight. **Identical runs differ by up to a quarter**, because a closed loop runs at three times the pace of whichever CPU is slowest just then. So variants
took turns, and anything under 5% was judged by its share of a profile. Figures are thousands of keys a second; compare within a row only.

## What was kept

| | without | with |
|---|---|---|
| Apply a turn's commits together; no hash map of pending records (an early form of cb7991d) | 1,612, 1,491, 1,438 | 1,622, 1,623, 1,546 |
| Clear the wide registers after a checksum (07b04c4) | 1,426, 1,483, 1,452 | 1,541, 1,573, 1,697 |
| Index pending entries only when searched (cb7991d); waiters by hash, and one buffer for later replies (bbcfbb0) | 1,961, 1,753, 1,322, 1,628, 1,875 | 1,885, 1,787, 1,798, 1,882, 1,907 |
| A deeper cache of buffers in jemalloc (d8f4087) | 2.8% of the profile | 1.7% |
| No copies of records through the stack (00a54ee), with the waitlist of a12a611 | 2,439, 2,231, 1,977 | 2,548, 2,339, 2,220 |
| **All of it**, 7338aef against 00a54ee | 1,686, 1,445, 1,373, 1,640 | 1,703, 1,750, 1,944, 2,002 |
| the same with values of 180 to 220 bytes, so that the cleaner runs | 1,406, 1,412, 1,273, 1,390, 1,381 | 1,991, 1,851, 2,055, 1,923, 1,974 |
| the same, unpipelined | 380, 364, 348, 402 | 431, 418, 378, 417 |
| the same: p99 of reads in µs, in batches at 700,000 a second | 1,818, 749, 466, 574 | 685, 448, 418, 482 |
| and unpipelined at 150,000 | 267, 247, 188, 113 | 185, 206, 164, 159 |

**One missing instruction.** Functions that do almost nothing had 2 to 3% each, nearly all of it on one plain load into a vector register. We read that as stores
that missed the cache, and prefetched the disk's block for them, which changed nothing then, and is worth 0.4% now. What they had in common was being the first SSE instruction after a `memcpy`. ISA-L 2.30's CRC
returns without `vzeroupper`, and in that state this processor stalls at each change between SSE and AVX code. So one checksum slowed everything after it, and
itself showed as 1%. We have not measured whether AMD's processors care.

**Commits came one or two at a time.** They were prefetched in groups, but a group was one tablet's, and a shard has twelve. An `Ack` or an `Append` now only
notes the commit point, and the end of the turn applies all tablets' entries together. To the protocol that is the same as the message arriving a moment later.

**The pending records' hash map** made pushing and popping them 9% of the profile, on three members, though a backup almost never searches it. Our first replacement, a chained table, still missed the cache
on every insertion: it had grown in a burst, and under this load little stays cached for long. It now shrinks with the log, and is filled only when a read asks.

**A struct that is built field by field and then copied** is read back in 16-byte pieces, and each such read waits for all earlier stores. `Record`, `Route` and the
executor's result were each copied so, once or more for every request.

## What was not

| | without | with | |
|---|---|---|---|
| Link-time optimisation, without SLP vectors | 1,885, 1,787, 1,798, 1,882, 1,907 | 1,823, 1,922, 1,751, 1,755, 1,887 | it had seemed worth 6% before the checksum's fix |
| The heap on huge pages | 1,954, 1,979, 1,646, 1,528 | 2,050, 1,967, 1,596, 1,732 | prefetching's share hardly fell |
| Records prefetched into the second cache | 11.8% of the profile | 11.4% | |
| Each record prefetched two requests ahead, while others run | requests 32.2% | 32.4% | the wait only moved |
| Turns of 600 µs, not 200 | 1,541, 1,573, 1,697 | 1,279, 1,531, 1,276 | fewer packets, but the shards waited for each other |
| Hold replies back for commits whenever a turn finds 8 clients | 1,448, 1,950, 1,652 | 1,627, 2,033, 1,972 | but p99 at 800,000 a second went from 789, 471, 454 µs to 935, 629, 508 |
| The same only if most turns find 4 (ab94e10, removed in f433b0a) | 1,533, 1,505, 1,463, 1,578 | 1,528, 1,501, 1,588, 1,397 | a fifth fewer packets, but the slowest shard was holding back already |

A prefetch that was spread among other work stalled just as long, even for a record's first line alone. Our explanation is that the wait is for the page walk and not for the
memory: a lookup touches six pages, and the host may map the guest in small ones whatever the guest does. There are no hardware counters here to confirm it.

## What is left

A key in a batch now costs about 1.5 µs, and three times Redis would be 1.2. Of that, the kernel has 39%, about what the floor spends in all. Prefetching has 17%,
the disk and its sweeps 6%, which Redis does not pay, and nothing else in user space more than 5%. The next step would be fewer pages for each lookup: a slot's `Copy`, its
`SlotStore` and its segments' descriptors lie in three.

Unpipelined, four fifths is the kernel's, and the floor itself is only twice Redis.

**The generator is not the limit**: it drives the floor 2.5 times as fast in batches, and 1.3 times unpipelined. Four times as many requests in flight
changed neither system by more than the noise.

**A restart** after overwrites was profiled and left alone. One folder of 3 M records and 1.4 GB, loaded again and again on the idle machine, gave 3.09, 3.30, 3.30 and 2.94 M records for each
second of CPU, and 7338aef gave 2.31, 3.23 and 2.24. Their user times are alike (0.78 to 0.87 s), so the difference is the kernel's, and probably luck with memory that the host had
yet to supply: one earlier load by the old build gave 1.0, and one of fresh records by the new 1.1. A fifth of a load is prefetching and a sixth the checksum.
