# One question tells what other disks have synced

**The problem.** A new member logs a slot's writes at once, while the older ones are on other disks. If its disk got ahead of theirs and the power failed, its writes lay above a gap
([the bug](bugs/bug-a-recovery-joined-copies-across-a-gap.md)). And no client could ask for a write to survive a power cut.

## Provisional copies

The design said that a filler logs nothing until the disks have its base, and then logs all that it has as one item.

- *Not built.* That item has no bound, and is made in one turn. Logging as usual, with one bit that makes a load leave the copy out, has the same effect on a recovery, and costs nothing.
- The bit is cleared by a `Kept` item. A copy that is still provisional when its run ends is dropped by the load at that point. Otherwise the next clean stop would count one copy too few, and make no heir.
- *Never keeping it* when no disk answers was rejected. A move off three full disks is just when that happens, and its writes would be on three sound disks and yet lost.
  After 1.5 s, the time of the disk alarm, the copy counts. The worst outcome is then a salvage file.

## A message of its own

The design carried a saved point in each `Ack` and `SizeReply`. `SyncQuery` and `SyncReply` took their place:

- Nothing is added to a request's path, and an idle tablet, which sends no `Ack`, is no special case.
- A merged tablet has no single point, since its slots come from several logs.
- A backup cannot log an entry before it hears of the commit, and nobody should sync sooner unless somebody waits. The query says both.

My first version answered only after a fresh sync. So a disk that hung after it had long had the slot never answered, and the story `a-gap-without-a-write-costs-nothing` lost a write.
Each copy now notes where its last write ends in the stream.

## WAITAOF

A connection keeps one range for each tablet that it has written: the slots, and the last version. `WAITAOF` asks the tablets' present members and donors about those.

- *A set of slots* would take up to 256 KiB a connection. *All that the shard has committed*, as in Redis, would let an unrelated tablet's hung disks hold the caller.
- Peers take a query's version for committed. So a range never leaves the log that its version is in, and no version from a client is passed on.
- The owner's disk has no special standing. After a move it may need minutes to have a write that three other disks have.
- A member that has only later writes proves that one disk has the earlier ones, but not that it has. Without that rule three new members counted for a write that was on one disk.

The client library's connections are shared, so it polls with `SLOTSYNC` and holds none. A proxy's connection outlives a power cut, so it must notice a recovery between a write and its `WAITAOF`.
I first compared the recovery's epoch with that of the map by which the write was sent. With real processes that gave a false `UNCERTAIN` in both tests that recover:
the servers come back at the same addresses, so a write succeeds by a map from before the cut. Now the write must also be older than the owner's knowledge of the recovery.

## The standing horizon

With a disk, each complete copy keeps its tombstones for one or two rounds of 10 s. A load keeps those of the stream's last 10 s, and an image says how far back its own go.
Logging each move of the horizon was not chosen: it would make an idle shard write, and the load's own window is as good.
A unit test found that a second image of a loaded copy switched its tombstones off and left its horizon, which would have revived deleted keys.

With 100 MB on three servers that were killed together just after writes and deletions, the servers sent 2.1 and 2.3 MB in all until the cluster was healthy
(`tests/faults/test_recovery_traffic.py`, two runs). Before, `recover` alone sent 218 and 234 MB. When one of the three was killed and restarted they sent 1.7 MB, twice; before, 106 MB.

## What it costs

Three servers shared three cores of a busy machine, so these show only that nothing large has changed.

| | before | after |
|---|---|---|
| the servers' CPU time for a pipelined `SET`, three runs in turn | 6.9, 6.1, 6.1 µs | 6.6, 5.7, 7.1 µs |
| the same for a `DEL`, which now leaves a tombstone | 4.3, 3.6, 4.9 µs | 3.6, 3.8, 4.4 µs |

| median of 500, one at a time | `SET` alone | with `WAITAOF 1 0` | with `WAITAOF 1 2` |
|---|---|---|---|
| at a server | 0.11 ms | 0.83 ms | 0.99 ms |
| through the proxy | 0.11 ms | 1.20 ms | 1.53 ms |

## The rules in 0.4.0

### Waiting for the disks

```
SET order:17 paid
WAITAOF 1 1 500      -> 1) 1   2) 1
```

`WAITAOF numlocal numreplicas ms` holds the connection until all its earlier writes are synced on `numlocal + numreplicas` disks, or for `ms` (0 is for ever). It makes those disks sync at once.
The reply has the two counts, which are lower than asked if the time ran out: check them. One disk is enough for a power cut; ask for more if disks may not come back.

- Disks are counted alike, so a backup's may stand for the local one. There are three at most. A server without `--data-dir` refuses a `numlocal` of 1.
- It follows the writes through moves and failovers. A new member counts for a write from before it joined once it has saved the whole slot.
- It covers a write that got `UNCERTAIN`, and counts no disk until that has committed or been abandoned. After a repeated request or `FLUSHALL`, it covers the first attempt.
- The reply is `UNCERTAIN` if a recovery came after a write, which may then be lost. That is said once.
- It works through the proxy, which then keeps to its `ms` and not to `--timeout-ms`. In the C++ client, `Call({"WAITAOF", "1", "1", "500"}, done)` covers the writes whose callbacks have run.
  There an `UNCERTAIN` write may still be on its way to the server. If it arrives after one `WAITAOF` has begun, the next covers it.
- A stock cluster client must send it on the connection that carried the write, as with Redis.

Other clients can read a write before it is synced, and a power cut still needs `gimbal recover`.
