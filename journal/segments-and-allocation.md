# Segments and allocation

Figures are from `store_benchmark` on a 32-core virtual machine that was also running builds and
tests (load average 8 to 55). Sizes repeat well; times are noisy.

## The problem

Every slot has its own log, and a slot may hold three records or gigabytes. So there are tens of
thousands of logs, growing side by side, and their segments end up interleaved in memory. A move
then frees some slots and not their neighbours, and that memory has to reach the kernel.

## Options

**Give back each segment's pages where they lie.** Not built: a small test program ruled it out. With
one other thread running, `MADV_DONTNEED` in 8 KiB pieces freed 0.43 GB/s, one call and one TLB flush
for each piece; whole huge pages went at over 70 GB/s. It also means small pages throughout, and a
random read in 1 GB took 320 ns on those against 172 ns on huge pages. And a page for each of 10,000
slots is most of a 64 MB budget.

**Blocks that can move** (bac5d6b, kept). The index names a record by segment number and offset, so
a segment moves with one `memcpy` and one pointer. Each shard has an arena that is packed from the
bottom; `Compact()` moves the last block into a hole, and only the top ever meets the kernel. The
price is copying on the shard, in slices.

Discarding every third slot of 10 M records (e5a5d59), until the kernel had the pages:

| slots | given back, a record | key and value bytes freed | slice, median / p99.9 |
|---|---|---|---|
| 16,384 | 252 B | 1.7 GB/s | 5 / 53 us |
| 60 | 237 B | 2.9 GB/s | 9 / 56 us |

## What failed

When the last block fits no hole, holes have to be joined by sliding blocks down. The first version
(bac5d6b) always slid the largest hole, which looked like the quickest way to a large enough one.
But each slide leaves a stretch with no holes, and the next hole, from further down, is pushed through
all of it for nothing. Three of the benchmark's cases did not finish in 90 s; the profile of one
showed 81% in `memmove`. Now one hand sweeps from the bottom and keeps its place (e5a5d59).

## How large a segment is

A slot of S bytes wastes half of its head segment, and about 90 bytes for each segment (header,
descriptor, place in the order). The sum is least for heads near the square root of S, so that is
the rule; fixed sizes were not tried. Runs and the cleaner say how much is coming and get that. A segment
ends at 32 KiB or 128 records, so background work can take whole segments and needs no state inside one.

Resident overhead a record, for 10 M records of 20 + 200 bytes written in random order of slots. The
record's header is 13 bytes of it, and the limit is 48:

| 16,384 slots | 3,000 slots | 1 slot |
|---|---|---|
| 43.8 B | 32.3 B | 27 to 29 B |

## Limits

- A record over 32 KiB is a block of its own and moves in one piece, so a 1 MiB value makes a long slice.
- Descriptors live on the ordinary heap: a few hundred bytes a slot and about 60 a segment. They count against
  the budget only [from 1 GiB up](a-hard-memory-budget.md#the-rest-of-the-process).
