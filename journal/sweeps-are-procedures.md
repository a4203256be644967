# SCAN and FLUSHALL are made of ordinary steps

**Problem.** The shard's rules for promises, pending entries and slots that have not arrived are written for a request on one slot.
`SCAN` and `FLUSHALL` cover thousands of slots, and reading the store directly would break every one of those rules.

**Chosen** (commit 509bda4): a `Procedure` asks for rounds of steps, and each step goes through the executor as a request would. A step
that scans a filling slot waits for it. If that takes too long, `SCAN` returns the same cursor rather than an error, which every client
already handles. `WATCH` is a procedure of one step; `DBSIZE` and `WAIT` have none, and only wait for the connection's earlier writes.

**The price is a slow flush.** It logs a deletion for each key, 2,048 to a round trip. On a busy machine, for a shard of 493,484 keys,
a scan took 0.6 s and a flush 2.3 s; an empty flush took 1 ms. At first it replied when it was done, and so was the one request that
broke the promise of an answer within 2 s: 1,167,978 keys took 2.29 s.

| option | |
|---|---|
| a log entry that empties a slot | instant, but every donor, pull, pending lookup and disk image would have to understand it; not built |
| reply at once and go on deleting | a read after the `OK` could find a key, and a write after it could be deleted |
| **stop after 1.4 s, with `UNCERTAIN`** | chosen: the same flush was answered in 1.40 s, and repeating it goes on with what is left |

Every step of a procedure now times out by the arrival of its command, so a round that is held late cannot stretch the answer either.
The cost is that a flush of more than about 700,000 keys on one shard, which used to succeed slowly, must be repeated.

Later, `gimbal flush` was added for that case: the walk that `gimbal backup` makes, with `SLOTFLUSH` for each step. Every request is small, so
no promise bends. Writing it showed that a step was bounded in keys and not in bytes. `FLUSHALL` over 1,500 keys of 60 KB in one slot stalled its server until
that was declared down. Any scan of a slot now stops at 256 KiB of keys.

## A scan of every primary, during a move

A stock client scans one primary after another, each from cursor 0. If a slot goes from B to A after A is finished and before B is begun, both
answer truthfully and the slot is missed. We found no cure on the servers' side.

| option | why not |
|---|---|
| put the map's version in the cursor, and fail a scan whose node has lost a slot | it sees only moves during one node's scan, not the one above; and it turns a scan that was right into an error |
| the old owner goes on listing a slot that it lost lately | it has freed its copy, so it must ask the new owner; no time is long enough for every scan, and the next scan lists the slot twice |
| hold moves back while anybody scans | a server cannot know when a client has finished with the others, and a failover cannot wait |

Only the client knows which slots it has covered. `gimbal backup` keeps that count, and so misses nothing.

**But the third option is good enough for the balancer**, and that was the part in which Gimbal was worse than Redis: nobody had asked for the move. A shard
reports that it has been scanned in the last 10 s. The balancer then plans nothing, and a step that has finished copying stays with four members instead of handing over. It gives
up after ten minutes, or one looping client would keep a cluster uneven for good. `test_the_balancer_waits_for_a_scan`, a slow scan beside a new server, missed keys before.
At first everything waited; but a monitor's scan must not keep a saturated shard saturated, so one with twice its share is still relieved.
With that the test failed again: each step counted as a read, so the scan itself made its shard the overloaded one. Steps no longer count.
A step that waited with four members still kept its slots from relief: it was not at rest, and the census counted its requests at the owner that it
was bound for, so the overloaded one looked idle. The balancer now also watches who serves the requests at present, and lets that shard's handovers go.
A step that is decided before the first report arrives still goes through. An error for a node that has lost a slot was weighed again and left: it would break the promise
that a move shows clients nothing but `MOVED`, and still not see every miss.

That was later judged the wrong way round, since an error is better than a wrong answer. A node that has lost slots
[then failed the sweeps that may miss them](bugs/bug-sweeps-missed-slots-that-moved.md).
Later still we built the second option after all: [an address covers the slots that it has lately lost](sweeps-cover-lost-slots.md).
