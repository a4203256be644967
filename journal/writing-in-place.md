# Writing over a record of the same size

**Problem.** In 40-key batches the cleaner took 16% of a shard, and applying commits 15% ([the request path](the-request-path.md)). Every write is appended,
killed and later copied past on three servers, though counters, flags and fixed records never change their size.

**The decision** (f7ff47e). A committed entry whose record is as large as the one that it replaces is written over it. Loading from disk already did this, and
we had thought it unsafe anywhere else, because a sweep that has passed the place misses the write. But no sweep needs it:

- A bulk pull starts only when the donor has applied everything up to the filler's `since`, and leaves out later versions anyway.
- The disk's stream has every entry that is applied during a sweep, since deletions could not be seen otherwise either.
- A sweep for changes and the search for expired keys go by bounds kept for each segment, which the overwrite updates.

Records that come by a pull are still appended: a donor that is itself filling must keep those ahead of every cursor.

**What it costs.** The log is no longer immutable, which rules out reading segments from another thread. And a benchmark with one value size no longer runs
the cleaner, so `./dev bench move` and `memory` now draw sizes from 180 to 220 bytes. The gain is in [earlier-benchmarks.md](earlier-benchmarks.md#saturation).
