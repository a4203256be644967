# A change feed

**The problem.** Nothing could follow a cluster's writes. An entry leaves the log when it commits, a move copies outcomes and no history, and a large collection's entry holds pages, which mean nothing outside.
[changes.md](../docs/changes.md) says what was built. The code is in `src/command/feed` and `src/client/feed`.

## Decisions

Only the chosen designs were built. The others were rejected by argument, and have no figures.

| question | chosen | rejected |
|---|---|---|
| Where is the history? | Every member keeps what it applies, on the heap, so a failover loses none. | As records of the slot: each write would be sent, saved and moved twice, and a full server would refuse writes for a reader's sake. A scan for newer versions: it misses overwritten values and deletions. |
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

`swarm-feed-waves` also met a fault of the coordinator's. Two members that it could not hear were replaced in two epochs, which after a stalled proposal made four changes in 5 s. They now go in one.
That proposal had named an unheard server as the owner, and still stalls for 3 s while the old epoch serves.

## Cost

Three one-thread servers on loopback, on a shared and crowded machine, took 25,000 writes of 200 bytes a second each, with Zipf 0.99. The three runs with no reader came first, since a log stays on for an hour.

| | no reader | `gimbal changes` |
|---|---|---|
| CPU of a server, in cores | 0.70, 0.78, 0.77 | 0.79, 0.77, 0.84 |
| CPU of the reader | | 0.08, 0.07, 0.08 |
| longest time from a probe's reply to its line, ms | | 64, 58, 53 |
| the writes' p50, ms | 1.2, 0.6, 0.6 | 1.6, 1.7, 0.9 |
| the writes' p99, ms | 9.3, 8.9, 8.1 | 11.5, 12.5, 12.0 |

So a reader costs about 7% of the servers' CPU, which is within the spread of the runs. No write waits for it, but at this load its work does show in their latency.
