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
