# Reads from any thread

**Problem.** Once [any connection reaches every slot](one-request-path.md), most reads are for another thread's shard. They ran that shard's `Executor` under one mutex for the whole shard.
Its own thread held that mutex for each peer's message, for the end of each turn and for every slice of background work, so a read met a move's work on any slot, and was then forwarded.
Readers also excluded each other, and wrote to the executor's state, whose cache lines went from core to core.

**The design.** Each slot has a reader-writer latch, in the cache line that a read needs anyway (`SlotState`). Beside it the shard publishes the slot's records, its replica, whether the copy is complete,
and a count of the entries that a read may not pass. A `SharedReader` on the connection's thread runs the command against those, and then checks the promises.
It declines whatever is not plain: an expired key, a miss in a slot that is filling, a pending entry at a backup. The executor then runs the request as before.

`SlotStore` takes the latch inside each method that changes it, so no caller can forget it. Compaction moves blocks without knowing their slot, so each block's header now names one, in the 16 bits that its pointer left unused.

These were considered and not built:

| option | why not |
|---|---|
| A seqlock | A reader would follow torn pointers, through an index that is being split and blocks that are being moved, and into pages that have been given back. Every command that parses a value would have to survive garbage, and ThreadSanitizer could check nothing. |
| No lock, with epochs for freeing | It forbids overwriting in place and sliding blocks, which keep the cleaner cheap, and gives no atomic view of an entry's several keys. |
| A flag for each reading thread, which writers scan | A read writes only its own line, but each write fetches one line from every thread. A read counts itself in its slot's line anyway. |

**Checks.** `slot_latch_test` runs two readers against overwrites, cleaning, compaction and bulk merges under ThreadSanitizer, which reports a race if the latch is taken out of the cleaner or of compaction.
`test_reads_from_other_threads_are_right_through_writes_and_moves` does the same to whole servers. The reader's four rules each have a planted bug.

## What it gained

Three servers of two threads, a stock client, 700,000 keys a second in batches of 20, with one write for eight reads. The servers had cores of their own on a busy host, and the generator limited any higher rate.
Six runs of one program ranged from 5.6 to 6.2 µs, and from 373 to 1,360 µs at p99, so single runs like these show a direction at most.

| | servers' busy µs for a key | median, µs | a batch's median, µs |
|---|---|---|---|
| `60206d1`, a node for each thread | 6.2 | 582 | 729 |
| one node, a mutex for each shard | 6.3, 6.6 | 133, 174 | 244, 364 |
| one node, a latch for each slot | 6.0 | 135 | 160 |

In a profile of the last, the kernel had 58% of the samples and sending alone 36%. Parsing and running clients' requests had 10%, of which the reader had 2.3, and receiving forwarded ones had 2%.
So prefetching forwarded requests and parsing only once were left undone: neither could gain as much as the noise.
