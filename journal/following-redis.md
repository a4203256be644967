# Following a live Redis

**The problem.** An import scanned once, so writers had to stop for as long as that took.

## Keys, not commands

The import reads each primary's replication stream only to learn which keys changed, and copies their present values. Copying twice is harmless, so every failure has one remedy: copy that primary again.
The price is that a collection is copied whole after each change.

Two other ways were turned down on paper. Replaying the commands needs each to run exactly once, and Gimbal to have them all. Keyspace notifications have no offset, so nobody can tell what a broken connection missed.

## What a first version got wrong

It was never released. It could exit with 0 and wrong data in the first three ways below.

| it | now |
|---|---|
| took one quiet second for the end of the writes, and left a later write behind | The source is fenced, and the stream is then read to its end. |
| missed Valkey's `CLUSTER FLUSHSLOT` | Any command that names no key, and is not known to be harmless, starts a new copy. |
| missed a key that went to another database | Other databases are counted behind the fence. |
| refused stock servers for their built-in modules | Only the types of keys matter. |
| had one thread | Each primary has one for its stream, and one that copies. |

## The fence

`CLIENT PAUSE` holds writes, and runs them when it is lifted. A demand for a million replicas refuses them at once, so a writer knows where it stands. That is the first choice, and the pause is for servers without `CONFIG`.
The fence outlasts the import. A reviewer found that a second import took the fence for the source's own setting. It would also have overwritten newer data, so a source with that setting is now refused.

## The comparison

Slots' snapshots from the cluster are compared with the same keys at the source, and then the source's keys are looked for in the cluster. A key that differs is copied again. It counts as repaired only if the stream
does not name it and it has no deadline, so a test can demand that following needed no repair.

Comparing everything behind the fence would make the pause grow with the data again. So everything is compared before the import says that it is ready, and only a small primary is compared once more at the end.
In a large one, damage to the cluster after the first comparison goes unseen.

## Speed

These are single runs on a shared machine: one Valkey 9.1 with values of 100 bytes, under `SET`s to random keys, and three servers of one thread.

With 1,000 keys and 55,000 writes a second, the lag was 0.01 to 0.04 s and the cut-over took 1.0 s. Of the 6.2 s until it was ready, 5 were Valkey's `repl-diskless-sync-delay`.
With 2 M keys the copy took 30 s, and the comparison had not ended a minute later. It then sent an `EXISTS` for each key; now one request counts up to 64 keys of a slot.

For a while the comparison was as unpaced as the writes. It then opened more snapshots than a shard keeps, and failed again and again, so the cut-over never ended. The tests' slots had been too small to show that.

With that mended, and a lane for each shard, 2 M keys under 48,000 writes a second were ready after 48 s. The lag was then 0.02 to 0.07 s, and the cut-over took 0.17 s, with no repair. With 1,000 keys it took 0.37 s,
since they are compared once more. The gains of the lanes and of the fewer `EXISTS` were not measured apart.
