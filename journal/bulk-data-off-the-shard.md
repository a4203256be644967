# Bulk data off the shard

**Problem.** A loaded shard gives background work only its idle time, so a move's speed is that time divided by what a record costs the shard. After
[merging without reading](merging-without-reading.md) the donors' shards paid more than the filler's, since they gathered records from all over the log.
And the source returned every freed page at once, so the next data that it took had to fault them in again.

## What was built

- **A donor's shard only lists the records.** It walks the index, and notes each record's address. It takes the sizes from the segments' means, so it touches no record.
  The relay gathers them. The messages are as they were.
- **A pin keeps the listed records as they are** until the relay has copied them. A write to a pinned slot appends instead of overwriting, a freed block waits, and nothing is
  compacted. The one change that remains is the mark on a dead record, which the relay leaves out. So the chunk is exactly what the shard saw at the commit point that the chunk names.
  Pins end in order, so the whole state is one number for each slot and one that the relay publishes.
- **A chunk is 128 KB** where the relay has a thread, and the filler appends a sorted run to an index table in one loop.
- **Slots of up to 16 million records are swept in the order of the index**, up from one million.
- **Freed pages are kept** for 10 to 20 s, unless the budget needs them, and then go back in one call every 20 ms. A move no longer waits for that.
- **The pager prepares pages for the shard that fills**, and not for all. With a core of its own it goes up to 256 MB into what that shard has reserved.
  While it is less than 24 MB ahead and huge pages are slow to fault in, it uses small ones, unless those are slow too.
- **Nobody is woken while data flows.** The relay looks at its queues every 100 µs, and a polling shard looks at its own in every turn. In a profile of shards that slept,
  waking other threads had taken more of their time than listing the records.

The first five came in 274793d, and the last two in d5ded2a.

## What it gave

`./dev bench bulk --no-disk --servers 4` on a quiet 32-core AMD virtual machine: 1 GB of 200-byte values, two pinned shards and a spare core for each server, and no requests.
Each figure is the median of three runs, old and new in turn. Times are in nanoseconds a record, and the donors' are the sum of all three. A bare stream gave 1,330 to 2,580 MB/s.

| | MB/s | the target's shard | the donors' shards | the target's relay | the donors' relays | the pager |
|---|---|---|---|---|---|---|
| 512 slots, before | 1,056 | 40 | 91 | 163 | 135 | 34 |
| the first five changes | 1,349 | 20 | 27 | 142 | 189 | 2 |
| 4 slots of 250 MB, before | 1,231 | 126 | 64 | 135 | 119 | 32 |
| the first five changes | 1,321 | 18 | 66 | 145 | 214 | 2 |
| another machine: 512 slots, before | 1,137 | 39 | 99 | 151 | 127 | 34 |
| all seven | 1,399 | 21 | 22 | 147 | 228 | 3 |

So 1 GB/s now takes about a tenth of the target's shard, and 3% of each donor's. The target's relay is what limits an unloaded move.

- **These moves went back and forth, so they found kept pages.** The first move of each cluster did not. It ran at 1,176, 651 and 1,067 MB/s with all seven changes, and at 289, 1,057 and 1,045 before.
  The two low figures are runs in which the host had to find the memory: the pager took 572 ns a record before, and 159 after. That is one run each. Faulting ahead showed no gain of its own here,
  since the pager and the relay share one core and an unloaded move keeps it busy.
- **The first move of the 4 large slots got slower**, from 1,210 to 917 MB/s. We did not find why. Their donors gained nothing at first, either. The second commit prefetches the segments' descriptors,
  and a busy Intel machine then gave 23 ns for one slot of 500 MB.
- **A slot has one pull in flight**, so one huge slot gets a quarter of the window: 666 MB/s against 1,097 for 512 slots, on that busy machine.
- **Under load nothing could be shown.** With auctions at half of saturation, moves ran at 15 to 22 MB/s before and after, which is about the flow controller's floor.
- Single runs on the busy machine moved 754 MB/s of 20-byte values, 1,287 of 20,000-byte values, 791 with disks and 413 with no spare core. With TLS two runs gave 174 and 339, at about three times the relays' time.

## What was not built, or not kept

| | why |
|---|---|
| Build a slot's index on the relay, and have the shard adopt it | Appending sorted entries takes 7.5 of the shard's 20 ns. The work would move to the thread that is the bottleneck, and a half-built slot would neither serve reads nor survive a change of epoch. |
| Send whole segments as they lie | It would save the donors' shards most of their 22 ns, but the target's shard would index in random order, which cost it 126 ns in large slots. |
| Receive straight into the blocks | Segments' sizes are known only once the records are checked, and TLS needs a buffer anyway. It would save one of the relay's copies. |
| `MADV_POPULATE_WRITE` | On the Intel machine it faulted small pages in at 3.2 to 3.9 GB/s, touching them at 2.1 to 2.6, and huge ones came at 0.5 cold or 3.9 to 5.5 warm. But it holds the process's memory lock on a thread that may be preempted at any time. |
| Prefetch the headers of blocks that are about to be freed | No gain: `store_benchmark` freed 1.2 to 2.3 GB/s with it and 1.3 to 2.7 without. |

**Freeing is now the largest cost to a shard**, at 65 to 170 ns a record with the compaction that follows. It runs after the move, in slices whose median is 5 to 15 µs.
A server with disks also still reads each filled slot once on its shard, to save it.

**A trap.** Looking for the copy of a chunk's second slot can commit entries, and so overwrite a record that was listed for the first slot and is not yet pinned. The donor now finds all
the copies before it lists anything. `shard_test.cc` has the case.
