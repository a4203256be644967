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
room, dead records are left until they are a sixteenth of the arena; see the end.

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
It takes [at most 128 in a turn](bugs/bug-the-cleaner-stalled-the-survivors-of-a-crash.md).

## How much to leave dead

An eighth was too much: overwrites of uneven sizes took the overhead of a 220-byte record to 63 B. `OverwriteUnevenly` in `store_benchmark`
overwrites 2.2 M records twice and does all upkeep; one run each, on quiet cores of a busy machine.

| dead share | bytes beyond key and value: accounted / resident | upkeep for a write to one copy, µs: uniform / Zipf |
|---|---|---|
| 1/8, before | 63 / 69 | 0.4 / 0.3 |
| **1/16**, while half of the pool is free | 45 / 51 | 0.9 / 0.6 |
| **1/32**, with a quarter free | 37 / 44 | 1.8 / 1.0 |
| **1/64**, with an eighth free | 34 / 41 | 2.8 / 1.4 |

67cd2af began at 1/32, and went lower on an idle shard. We start at 1/16, since with half of the pool free nobody needs the 8 B that would cost
3 µs over three copies; and we left out the shard's load, since cleaning runs in idle turns anyway. A write of the same size costs none of this.
