# A change feed

**The problem.** Nothing could follow a cluster's writes. An entry leaves the log when it commits, a move copies outcomes and no history, and a large collection's entry holds pages, which mean nothing outside.
[changes.md](../docs/data.md#the-change-feed) says what was built. The code is in `src/command/feed` and `src/client/feed`.

It was first written beside 0.3.0, and left out of that. Ported to slots that move as segments, it passed its stories and 430 seeds with no change of logic: it hooks only where a copy applies an entry or ends, and a built slot changes neither.

## Decisions

Only the chosen designs were built. The others were rejected by argument, and have no figures.

| question | chosen | rejected |
|---|---|---|
| Where is the history? | Every member keeps what it applies, outside the store, so a failover loses none. | As records of the slot: each write would be sent, saved and moved twice, and a full server would refuse writes for a reader's sake. A scan for newer versions: it misses overwritten values and deletions. |
| How does it survive a move? | It stays where it was written. When an owner lacks the next write, the reader asks every server. | Copying it with the slot, which lengthens every move and repair. |
| What is a position? | An entry's own version, or a commit point. A tablet's slots share one, so a cursor and an idle request have one term for each tablet. | The point at which a member applied it: for an inherited entry that differs between members. |
| How is a hole found? | Each kept write names the copy's `last_write` before it. | Spans for each membership, which every kind of install, fold and load would have had to maintain. |
| When is it on? | For an hour after any request. Pings carry a rising counter, so a server that joins meanwhile keeps writes too. | A flag. Or passing on the remaining time, which every hop would prolong. |
| Large collections | A member keeps the leaves that an entry replaces, and the reader takes the difference. | The whole value, of up to 10 million elements. Or a description in the entry, which costs every write, and changes the files. |

A read of the feed needs no lease, since a committed write stays committed. Only a recovery undoes one, so a position from before a recovery is a gap. Leases are used for the lag alone.

## What the simulator found

`FeedAudit` runs the real reader, kills it, and starts it from old cursors. Its copy must equal the owners' stores, and the clients' history must match the feed both ways. It also forbids a gap unless enough servers have ended.
It found no silent skip. That last rule found three ways to a needless gap or stall:

- **A one-thread server answered a short request with nothing.** The process tests had all used two threads, or enough slots to need a second slice.
- **An edit in flight during a move to new backups.** Only the new members apply an inherited entry, and none had the leaves that it replaced. I first blamed a partition in that run; the trace showed that it never touched the slot.
  At first the old members kept such entries when the `Outcome` came. But that is sent once, and one seed lost it on the way to the only old member that had them all.
  Now an old member keeps its pending entries as undecided. A new member names a version that has committed, the reader passes it on, and the old member shows that entry and those before it in its log.
  I did not build repeats of the `Outcome`: they need a timer, and can come after the copy has been freed.
- **There and back**, in 4 of 530 seeds. Only the old copies knew that the slot had no write just before it left, and each forgot that when the new copy was folded into it.

## Cost

**With no reader** a write costs one virtual call and one branch more. Three one-shard servers took pipelines of writes as fast as they could, in turns with the commit before the feed, on a quiet machine:

| medians of three rounds, in three runs | before | with the feed |
|---|---|---|
| CPU for a write's three copies, µs | 5.31, 5.64, 8.44 | 5.39, 5.76, 7.33 |

The runs differ by more than the programs do, so this shows only that there is no large cost.

**Keeping a write** was the first version's main cost, and servers pay it for an hour after the last reader. These are shares of a shard's samples, in single profiles of 60,000 writes a second on a crowded machine, with a reader:

| how writes are kept | share |
|---|---|
| a string for each, in a deque for each slot, dropped one at a time | 23% |
| **appended to blocks, linked backwards, with every 32nd in an index; dropped a block at a time** | 9%; 17% while the log first grows, probably by page faults |
| blocks, with a vector of places for each slot | Not built: growing a hot slot's vector would stall the shard for many milliseconds. |

**With a reader**, [the benchmarks](../docs/benchmarks.md#the-change-feed) show 4 to 5% more CPU in the shards, and the auctions' p99 at 1.04, 1.16 and 1.53 times that without. The cause of the last was not found.
The stretches were 3 s long and not interleaved, since the log stays on, so the ratios are rough: those after the reader had gone read 0.87 to 0.98.

| | measured | limit | what binds |
|---|---|---|---|
| a write's delay: median, longest | 25 ms, 50 ms | a round trip, 0.2 ms | The reader asks every 50 ms. Each request makes every shard look at all its server's slots, so asking more often would cost the auctions. |
| catching up | 0.61 to 0.65 M writes a second | 11 M, at the 1.1 µs for which each keeps one of twelve shards busy | The reader's one thread, which was busy throughout. `--slots` shares the work out. |

Sixty servers take 1.5 M writes a second, which by this arithmetic needs three readers. That was not run.

## Undecided entries out of order

Seed 19 of `swarm-feed-collections` reported a gap though no server had ended. Two moves in 20 ms had left the first owner two copies of a slot, each with a pending edit of a large collection.
They were freed newest first, so their entries were listed out of order, and the reader's search stopped before the older one. A copy that ends now lists its older copies' entries first.
