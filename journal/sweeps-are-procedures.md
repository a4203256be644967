# SCAN and FLUSHALL are made of ordinary steps

**Problem.** The shard's rules for promises, pending entries and slots that have not arrived are written for a request on one slot.
`SCAN` and `FLUSHALL` cover thousands of slots, and reading the store directly would break every one of those rules.

**Chosen** (commit 509bda4): a `Procedure` asks for rounds of steps, and each step goes through the executor as a request would. A step
that scans a filling slot waits for it. If that takes too long, `SCAN` returns the same cursor rather than an error, which every client
already handles. `WATCH` is a procedure of one step; `DBSIZE` and `WAIT` have none, and only wait for the connection's earlier writes.

**The price is a slow flush.** It logs a deletion for each key, 2,048 to a round trip. On a busy machine, for a shard of 493,484 keys,
a scan took 0.6 s and a flush 2.3 s; an empty flush took 1 ms. So a large `FLUSHALL` is the one request that can take more than 2 s.
A log entry that empties a slot would be instant, but every donor, pull and pending lookup would have to understand it. Not built.
