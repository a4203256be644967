# The cleaner

## The problem

Overwrites must go on for ever with 85% of the budget in keys and values. With 220-byte records that
leaves about 3% of memory for dead space, so the cleaner copies many records for each one it wins
back, and any memory it keeps free "for safety" makes that much worse. With 64 MB over 10,000 slots
the slack is about one record a slot.

## Choosing what to clean

A hand goes round the slots and their segments, and takes whatever is at least as wasteful as the
shard's average. Something always is, and a write has no ranking to maintain. Under skew the hot
segments set the average, so cold ones are passed over. Ranked lists were not built.

Survivors go to the end of the slot's log, which is what lets an export sweep pin nothing. Segments
whose last record dies are freed on the spot.

## Choosing when

**A fixed margin** (bac5d6b): keep 2.5 MiB or 1/128 of the budget free, enough for the largest record,
however little waste there is. In a 64 MB pool that margin is most of the slack, so the store was
always at full effort, chasing its last holes.

**In proportion to the room left** (e5a5d59, kept): a shard tolerates waste of three times the pool's
free share, and work turns urgent at eight times. The margin is wide when cleaning is cheap and narrow
when it is dear, and in a shared pool the work falls to the shard that has the waste. With plenty of
room, dead records are left until they are [a few hundredths](#how-much-to-leave) of the arena.

Microseconds of upkeep a write at 85%, doing only urgent work. The same commit repaired the compactor
(segments-and-allocation.md), and the two effects were not measured apart. The machine was busy.

| | fixed margin, uniform / Zipf | proportional, uniform / Zipf | least room seen |
|---|---|---|---|
| 64 MB, 10,000 slots | 76 / 72 | 4.0 to 5.7 / 1.8 | 367 KiB |
| 512 MB, 3,000 slots | not done in 90 s | 2.1 / 0.8 | 2.1 MiB |
| 512 MB, 1 slot | 4.2 / 3.8 | 2.2 / 0.9 | 2.3 MiB |

Slices took 3 to 13 us at the median and 37 to 62 us at p99.9. The longest were 90 to 340 us in the
quietest run, and milliseconds when the machine had more threads than cores.

## A wrong guess

One slice for each write looked ample, since the average need is a fraction of that. But when a pool
first fills, the cleaner joins many tiny segments, each leaves a hole too small to use, and for a while
nine slices in ten go to compaction. An 8 MB pool ran out of room within 700 overwrites. So
`WorkUrgently()` may take up to eight slices a write, and stops as soon as the work is not urgent.

## How much to leave

An eighth was too much. Overwrites of uneven sizes took a 220-byte record's overhead from 28 B to 66 B, which for three billion records is over 300 GB.

`OverwriteUnevenly` in `store_benchmark` overwrites 2.2 M records twice, uniformly, in slots of 180,000, and does all upkeep. Each row is one run on a busy machine.

| dead share; share of holes | bytes beyond key and value: accounted / resident | upkeep, µs a write |
|---|---|---|
| 1/8; 1/48 (before) | 63 / 69 | 0.5 |
| 1/24; 1/48 | 40 / 47 | 2.4 |
| 1/24; 1/125 | 38 / 46 | 2.7 |
| 1/48; 1/125 | 33 / 42 | 3.3 |
| 1/48; 1/250 | 32 / 41 | 4.4 |
| 1/125; 1/250 | 29 / 38 | 8.0 |
| **now**, with much room on a busy shard: 1/32; 1/96 | 36 / 45 | spoiled by other work on the machine |
| **now**, when idle or three quarters full: 1/64; 1/192 | 31 / 40 | 5.2, or 3.1 under Zipf |

The share falls from 1/32 to 1/64 as the pool's free half is used up, and as the shard's load falls below a half. Part of the gap between accounted and resident does not grow with the data: with four times
the records it was 4 to 6 B, and a pool that was three quarters full had 31 / 37 under Zipf. So 45 B is met, and 32 B only in accounted bytes.

**What it costs a request.** Three servers of two shards on a quiet machine, with one uneven write in nine, three runs each, in turn. The candidate had 1/24 as its largest share.

| | before | after |
|---|---|---|
| p99 at 40,000 keys a second, µs | 79, 122, 150 | 105, 138, 139 |
| accounted overhead then, in slots of 240 records | 78 | 39 |
| p99 at 300,000, while catching up after saturation | 508, 524, 596 | 310, 518, 601 |
| M writes a second at saturation | 1.07, 1.16, 1.18 | 1.10, 1.21, 1.31 |
| overhead at saturation | 155, 165, 166 | 200, 204, 306 |

The last row was a mistake: with holes kept low *first*, a shard that was short of time spent it all on compacting. Holes now come first only beyond 1/48, as before. That run was not repeated.
The work is still done in idle turns, so a shard that writes saturate keeps its garbage until the load falls or memory runs short.
