# Following a live Redis

**The problem.** An import scanned once, at 50,000 keys a second, and writers had to stop for as long as that took. [The manual](../docs/importing.md#following) says what was built. The code is in `src/transfer/redis/follow`.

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
