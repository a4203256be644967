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

## Where the time goes

TABLE
