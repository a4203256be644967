# Transactions, and WATCH without tombstones

**EXEC is one request** (commit 509bda4). It carries the queued commands and the watches as its arguments, so the shard holds it,
runs it again after a pull and commits it with no code of its own. A short transaction can still rewrite a 1 MiB record thousands of
times, so it is discarded whole if it writes more than 8 MiB.

**Problem.** `WATCH` must notice any write, also one that was undone, also on another server while the slot was away. For a key that
exists, its version says all that. An absent key has no version: complete copies keep no tombstones.

**Options** (reasoned, not built):
- A registry of watchers, as in Redis. Every write pays a lookup, and it knows nothing of writes made elsewhere.
- The last deletion in each slot. Under a hash tag, where transactions live, unrelated deletions would abort them all.

**Chosen.** An absent key's stamp is the slot's epoch and a count of deletions, from a table of 65,536 that keys share by hash. To
be absent again, a key must have been deleted: either here, which changes the count, or elsewhere, which takes another epoch. Only
deletions pay, and only after the shard's first such `WATCH`. Taking out the count, or the epoch, each made a case of
`test_watch_notices_a_change_that_was_undone` fail.

**A watched EXEC is never redirected.** Watches belong to a connection, and a client that follows `MOVED` would send `MULTI` and
`EXEC` again without them. It gets nil instead, starts over, and its `WATCH` is redirected.
The same holds for [`TRYAGAIN` and `CLUSTERDOWN`](bugs/bug-a-watched-exec-was-told-to-try-again.md).

**Evidence.** A million random requests, a quarter of them errors on purpose and with 4,737 aborted transactions, got the same replies
as from Redis 7.0.15. `tests/commands` runs 80,000 of the kind.
