# A backup redirected reads of keys that had just expired

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: format 4 has two more messages, `ExpiryWanted` and `ExpiryRefused`; such a read is held for a round trip or two, and for 500 ms if the owner does not answer

With no fault and no move, a read of an expired key at a backup got `MOVED` to the owner that the client already knew. ioredis with `scaleReads: "slave"` asked a backup again, 16 times, and failed 59 of 60 such reads.
redis-py took that `MOVED` for a failover and marked the owner as a replica. Its `scan_iter()`, `dbsize()` and `flushall()` then passed over a fifth of the keys, with no error.

Only a deletion that the owner logs makes a key absent. The backup did not tell the owner what it had met, so it went on redirecting until the owner's round of expiry came by, up to 3 s later.

The backup now asks the owner to delete the key, again after 2, 4, 8 and 16 ms and then every 20 ms, and holds the read until a write to that key arrives (`ExpiryWaits`). If the key lives by the owner's clock, the owner answers with its time, and the backup goes by that for 500 ms.
The backup redirects as before only if the owner has format 3 or has not answered for 500 ms. That is an upgrade or a fault, in which a stock client must expect `MOVED`; the setting that [clients.md](../../docs/clients.md) gives for redis-py makes it harmless.

The first form of the fix failed beside pipelined writers, because the owner [counted their entries against expiry](bug-a-busy-writer-stopped-expiry.md). The second still redirected when the backup's clock was far ahead, which a model reviewer pointed out.

`story/a-backup-answers-for-a-key-that-has-just-expired` and `story/a-backup-whose-clock-is-ahead-goes-by-the-owners` fail without the two parts, and
`story/a-backup-that-gets-no-answer-about-a-key-sends-the-read-to-the-owner` tests the last resort. The tester's scripts passed after the first part; they were not kept, so the later parts were tried on real processes with a script like them.

A tester then showed that the fix made such reads stall for 0.5 to 1 s in a move: a new owner that was still filling did not have the key, and ignored the backup's request. It now pulls the key, and deletes it when the backup asks again.
`story/an-owner-pulls-a-key-that-a-backup-wants-expired` fails without that. The same tester noted that a program built between the opening of format 4 and this fix takes the new messages for damage. No such program was released.

Another tester broke that twice. The backup asked again only after 20 ms, so 89 of 100 auctions with a budget of 20 ms still failed in a move; none does now that it asks again after 2 ms, and the story demands less than 20 ms.
And when 300,000 keys expired at once, the owner dropped requests while 256 of its deletions were pending, so a tenth of the reads at backups got `MOVED`. A deletion that a read waits for now counts as a client's write,
as it does when the read is at the owner. `story/many-keys-expire-at-once-under-a-backups-reader` fails without that, with seed 1.

A fourth tester showed that an `MGET` of 10,000 keys, of which one expired each millisecond, never ended at a backup: each time that it was woken, more had expired. It now goes on as of the time when it was first held.
`story/a-read-at-a-backup-does-not-chase-keys-that-expire-in-turn` fails without that.
That tester also showed that on links of 100 Mbit/s or less the repeated requests for thousands of keys filled the link to the owner, so that other writes got `UNCERTAIN`. A shard's repeats are now held to about 16 Mbit/s.
`story/a-backup-repeats-few-requests-to-a-silent-owner` fails without that.
These stories showed that the order of the repeats followed a hash table's, so that `sim.determinism` failed. The waiting keys are now kept in order.

A fifth tester broke that: a held `PTTL` went by the earlier time too, and gave a key that had been written since more life than it had. Only `MGET` and `EXISTS` now keep their time.
`story/a-held-read-gives-no-key-more-life-than-it-has` fails without that. 
A transaction or a script of very many reads still [chased keys that expire in turn](bug-a-backup-chased-expiring-fields.md), until it got `TRYAGAIN`. `TOUCH` did too, because the executor named `MGET` and `EXISTS`;
it now asks the command table. `tests/known/test_clients.py::test_a_backup_answers_a_touch_of_keys_that_expire_in_turn` tries that. It is a race.
Both are mended.
