# Following a live Redis

**The problem.** An import scanned once, at 50,000 keys a second, and writers had to stop for as long as that took. [The manual](../docs/data.md#switching) says what was built. The code is in `src/transfer/redis/follow`.

An earlier attempt, which was never released, used the replication stream only for the names of keys. It copied by a scan and compared key by key, so 2 M keys were ready after 48 s. Its fence and its reading of the stream are kept.

## Decisions

Only the chosen designs were built. The others were rejected by argument, and have no figures.

| question | chosen | rejected |
|---|---|---|
| The first copy | The snapshot that comes with the stream, through the reader and loader of RDB files. | A scan, which costs the source's one thread three to seven commands for each key. |
| Later writes | Read again each key that the stream names. A copy can be repeated, so it needs no `ONCE`, and every failure has one remedy: copy that primary again. | Replaying the commands. Each must run exactly once, Gimbal must have it, its keys may be in several slots, and a key may have expired in Gimbal before the command that renews it arrives. Keyspace notifications: they have no offset, so nobody can tell what a broken connection missed. |
| Can snapshots replace the scan? | Only for large servers that allow them. The scan's reader is also what reads changed keys, and it now takes a small key with one `DUMP`. | Everywhere: providers refuse `PSYNC`, Gimbal has none, and a server waits 5 s for other replicas before it sends anything. |
| The proof | A second snapshot. Both sides are reduced to a sum for each slot. A key that is copied after the snapshot was asked for is taken out of both sums, and checked against what was read. So it works while writes go on, in memory for only those keys. | Using the first snapshot again, which would not show a write that the stream's reader missed. Reading each key from both sides: as slow as a scan. |
| When? | A source of under 1 GiB is fenced once the snapshot has come, so that its last state is what is compared. A larger one is fenced afterwards. | Always behind the fence: the pause would grow with the data again. |
| A difference | The cut-over fails, and the source takes writes again. | Repairing it. The likeliest cause is a client that has switched early, whose writes would be destroyed. |
| Deadlines | As the source has them, plus one constant if the clocks differ. That needs `PEXPIRETIME`, and so Redis 7. | Times to live, as the scan carries them: they differ at each reading, and a sum allows no slack. |
| The signal | SIGUSR1. | Ctrl-C, as in the earlier attempt. Whoever wanted to end a rehearsal would have fenced the production server. |
| The fence | A demand for a million replicas refuses writes at once, so a writer knows where it stands. It outlasts the import, and a second import refuses such a source. | `CLIENT PAUSE`, except where `CONFIG` is not allowed: it holds writes, and runs them when it is lifted. |

Any command in the stream that names no key, and is not known to be harmless, begins a new copy. That covers `FLUSHALL`, and whatever later versions add.

`MEMORY USAGE` guesses from five elements by default. A list of 5,000 numbers and 100 large values would pass for small, and its `DUMP` would make a full source evict keys. With 1,024 samples, whatever seems to be under 16 KiB has been measured exactly.

## Results

Three runs on a quiet machine, in turns with the commit before; [the benchmarks](../docs/benchmarks.md#moving-in-from-redis) have the method. Seconds for `import --redis`:

| hashes | before | `DUMP` in the scan | a snapshot |
|---|---|---|---|
| 10,000 | 0.36, 0.35, 0.37 | 0.23, 0.27, 0.27 | |
| 400,000 | 9.5, 9.1, 11.1 | 5.7, 5.8, 6.5 | |
| 2 M | not run; 48 at the rate above | | 8.9, 9.6, 9.3 |

So the scan went from 42,000 keys a second to 69,000, and a snapshot gives 215,000. **That is far from the 2.3 M of an RDB file.** Of the 9.3 s, up to 5 are Redis's wait for other replicas, and loading such a file takes about 0.9.
The rest is presumably the one child of Redis that writes the snapshot; it was not timed apart. The cut-over agrees: it takes 9.1 s to get its snapshot, and 0.7 s to compare. Loading while the snapshot arrives could save only that 0.9 s.
The primaries of a cluster send four at a time, which was not timed.

Following 2 M keys is ready after 10 s, and the pause of 0.7 to 0.9 s includes comparing them all.

## What binds

These are single runs on a crowded machine, with three servers of one shard.

- **The rate of changed keys.** Under 115,000 writes a second to 500,000 random keys it copied 48,000 a second, and the lag rose to 14 s. It is bounded, since a round copies each key once, but the pause would be as long.
  For each key the source spent 3 µs inside the three commands, and the tool about 9 µs, in a flat profile. One thread asks, decodes and stores in turn. A second reader for each primary is the next step.
- **A large collection that is always being written.** A hash and then a sorted set of 100,000 elements made the lag 1 to 4 s, and the latter made the pause 4 s.
  The stream names the elements too, so only those could be read. The comparison would then have to take single elements out of its sums.
- **A resharding** makes its two primaries begin again until it has ended. With 1,500 slots moved under writes, both Redis 8.8 and Valkey 9.1 ended equal.

A cluster that was too small made it try again for a minute, with a fork of the source each time. `OOM` is now final.
