# A beat on a saturated CPU

## The problem

With [an auction as one object](an-auction-is-one-object.md), 60 servers on 20 CPUs still had a p99 of 39 ms at 20,000 auctions a second. Every packet woke a thread, which took its CPU from another.
In a smaller cluster at a like load, a gateway was ready to run but waiting for 80% of its time. [Waits in proportion to the queue](gathering-at-gateways.md) had not cured that, since they settle where the CPUs are full.

## Options

A build with knobs, which the history keeps, on a quiet machine of 32 cores. One run of 2 s each, at 20,000 auctions a second. A *rest* is the least time between two looks for input.
*Ticks* are 2 ms for a link with reads, and 4 ms for one with only writes and for the log.

| | median; p99, ms | packets for an auction | CPU time for it, µs |
|---|---|---|---|
| as it was | 17.6; 39 | 44 | 999 |
| gateways rest 1 ms | 14.2; 36 | 46 | 991 |
| gateways and shards rest 1 ms | 6.2; 14 | 49 | 954 |
| both rest 2 ms, and nothing else gathers | 7.2; 17 | 45 | 812 |
| ticks | 7.2; 21 | 41 | 982 |
| **ticks, and both rest 1 ms** | **6.1; 12** | 41 | 847 |
| ticks, and both are in `SCHED_BATCH` | 4.7; 12 | 44 | 955 |
| reads go to the owners, with the writes; ticks of 4 ms and rests | 9.7; 21 | 44 | 903 |

All failed at 35,000. `SCHED_BATCH` came nearest, at 14; 66. It was not taken: such a thread never gets its CPU at once, so a disk's or a move's thread would add milliseconds to requests.

Reads from owners were tried because most auctions have a hot key with a write under way, and at a backup that read waits for the commit. Three times as many links cost more than that saved.

## What was built

Fixed rests would cost a light load milliseconds, so `scheduler/beat.h` follows the share of its time for which a thread waits for a CPU, as the kernel counts it.

- **Why not the round trips' queue?** Rests lengthen it, so they might never end. They shorten the wait for the CPU, and on a CPU of its own there is none.
- **It begins late and ends late.** At a wait of 60 to 70%, rests and ticks traded a median of 1.9 ms for one of 4.4, and left the p99 alone. At 80% they cut the p99 from 52 ms to 12, and the wait to 14%. So the share that is borne falls from 60% to 10% as the beat grows.
- **A gateway needs four sessions in flight**, or a lone client on a busy machine would only be slowed.
- **A shard rests only while gateways have [named a gap](sixty-gateways.md#what-was-built)**, so a cluster with direct clients alone is as it was. With the gateway's threshold the shards never began, since their short turns go first.
- The gateway asks for a gap of eight beats.

These were chosen with 30 servers on five CPUs of a busy machine, where the same setting gave p99s of 14 and 35 ms some minutes apart. Ticks on a grid that all gateways share seemed to save 7% more CPU time, which is within that noise, and were left out.

## What it reached: the goals are missed

The steps of `./dev bench gateways`, 2 s each, on a quiet machine of 32 cores. Three runs of each way, in turn, on one cluster. Each cell has the middle median and then the three p99s, in ms; a dash was not tried.

| 60 servers on 20 CPUs; auctions a second | through gateways | Gimbal's client |
|---|---|---|
| 1,000 | 0.77; 1.9, 1.9, 3.5 | 0.48; 1.1, 1.0, 1.0 |
| 12,000 | 4.1; 12, 11, 13 | 1.3; 6.3, 3.7, 4.0 |
| 16,000 | 5.7; 16, 18, 17 | 2.5; 10, 8.4, 6.1 |
| 18,000 | - | 3.1; 16, 8.8, 9.2 |
| 20,000 | 8.1; 20, 21, 22 | 4.5; 198, 20, 29 |
| 22,000 | - | 7.5 and 12; -, 121, 232 |
| 24,000 | 11; 27, 23, 25 | - |
| 28,000 | 13; 36, 26, 29 | - |
| 32,000 | 14; -, 34, 49 | - |

Within 30 ms gateways carry 24,000 to 28,000, where they [carried 12,000](gathering-at-gateways.md#beside-030-the-goal-is-missed) in an earlier series. That is 1.3 to 1.4 times the client's rate, and the goal was two. The client's last p99s are its generator's lag, though its servers had no idle time either.

| 18 servers with a CPU each; entering at all | through gateways | Gimbal's client | Redis 8.8, one run |
|---|---|---|---|
| 1,000 | 0.40; 0.86, 0.77, 0.76 | 0.26; 0.51, 0.45, 0.49 | 0.43; 0.90 |
| 5,000 | 0.50; 1.2, 1.3, 1.4 | - | 0.44; 1.2 |
| 9,000 | 0.65; 2.0, 1.9, 2.8 | - | - |
| 11,000 | 0.80; 2.6, 2.2, 5.0 | - | - |
| 13,000 | 0.87 and 0.94; 3.2, 3.1, - | 0.31; 0.74, 0.73, 0.72 | - |
| 23,000 | - | 0.46; 1.3, 1.2, 1.2 | - |

Steps lasted 1.5 s. The series ended at its time limit before Redis's capacity was found, and the client's is beyond the last step. So neither goal against Redis has been judged, but the gateway has under half of the client's capacity: it shares each shard's one CPU, and saves no packets at 3 ms.

A light load takes 0.22 to 0.37 ms longer through a gateway among 60, and 0.14 to 0.16 among 18. The goal was 0.2.

## Where the time goes

Among 60, at 28,000 auctions a second, in the middle run. The typical auction took 13 ms, and the slowest 1% over 29.

| for an auction and its five writes, µs | in Gimbal's code | in the kernel | all | ready, but waiting for a CPU |
|---|---|---|---|---|
| gateways | 104 | 153 | 257 | 246 |
| shards, and the other threads | 214 | 218 | 432 | 575 |
| both, with 29 packets | 318 | 371 | **689** | |
| **the limit:** a bare model with sockets, cache misses and three copies, at 100,000 a second | | | **217** | |

The 20 CPUs were 96% busy, so the rate is 3.2 times under that limit.

- **Over half is the kernel: about 13 µs for each packet.** Up to twelve of the 29 pass between the client and its gateway, since each write has its own, and no gathering inside the cluster touches those.
- **Writes** are the larger part of the rest. In a smaller cluster, 12,000 auctions a second without them cost 234 µs each, and 5,000 with them 775. The kernel's side could not be profiled.
- **The last auctions** were not traced. The suspects are a hot key that waits at a backup for a commit, and the next auction of that connection, which must wait for that key.
- Not tried: passing writes through the zone's own copy, and a cheaper `ONCE`, which still stores a second record on each copy.

## A short time slice: promising, and not built

A gateway that shares a CPU with a shard waits for that shard's time slice while it copies a tablet. Linux 6.12 lets a thread ask for a shorter slice, and with it go first.
With 0.3 ms, among four servers that moved tablets all the time, the auctions' p99 was 1.8, 2.3 and 1.8 ms, against 2.7, 3.2 and 2.7, in turn. One run among 60 showed no harm. It has had no other test.
