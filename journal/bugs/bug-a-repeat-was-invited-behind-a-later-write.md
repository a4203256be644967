# A repeat was invited behind a later write

- Row: none
- State: fixed
- Found by: an independent model tester of the core
- Cost: a write that changed nothing and then times out gets `UNCERTAIN` for `TRYAGAIN`, and so does a read with a later write behind it. A write that is pipelined behind a request in its slot takes a place in a hash table, which cost nothing that we could measure

One of three servers stalled for 1.6 s. ioredis sent `DEL k`, and 0.25 s later `SET k new`. Another client had just deleted the key, so the `DEL` changed nothing and waited for that commit.
It timed out with `TRYAGAIN`, the `SET` committed, and ioredis repeated the `DEL`. The caller saw two successes, and the value was gone. A `GET` in the same place read the later write.

A request that has run no longer holds its connection's later ones back, so [the stop](../a-pipeline-stops-at-its-first-refusal.md) came too late for them. We had noted that for reads, and wrongly filed it under what no server can do.

Holding the later write until the commit would cost a round trip for each such pair in a pipeline, with no fault. We did not build that. Instead such a request now gets `UNCERTAIN`, which has no place in the order and is not repeated.
A write always does, since a read that has passed it leaves no trace. A read does only if a later write of its connection and slot is in the log and unanswered, so a failover still gives other reads `TRYAGAIN`.
Multiplexed connections promise no order, and a watched `EXEC` gets nil, so both are as they were.

The test is `ServingTest.NoRepeatIsInvitedBehindALaterWriteThatWasOrdered`, which failed for both commands without the fix. The tester's script shows the bug before the fix and not after it, in one run each.

An independent model tester of the fix found a hole: it remembered only the last write, which can time out first, since a shard that is cut off shortens its holds. It now counts them all; see `NorIfAStillLaterWriteHasTimedOutFirst`.

## Cost

The worst case is a pipeline of writes to one key: `redis-benchmark -c 20 -P 16 -n 5000000 set k v` at the owner, among three servers of one thread without disks.
On a quiet machine, in turn, 07cc1d37 took 431, 422, 395, 386 and 377 thousand a second, and 1d0943d0 took 390, 427, 442, 429 and 378.
