# A backup redirected reads of keys that had just expired

- Row: none
- State: fixed
- Found by: an independent tester
- Cost: format 4 has one more message, `ExpiryWanted`; at a backup whose wall clock is ahead, a read in the last moments of a key's life waits for up to 500 ms

With no fault and no move, a read of an expired key at a backup got `MOVED` to the owner that the client already knew. ioredis with `scaleReads: "slave"` asked a backup again, 16 times, and failed 59 of 60 such reads.
redis-py took that `MOVED` for a failover and marked the owner as a replica. Its `scan_iter()`, `dbsize()` and `flushall()` then passed over a fifth of the keys, with no error.

Only a deletion that the owner logs makes a key absent. The backup did not tell the owner what it had met, so it went on redirecting until the owner's round of expiry came by, up to 3 s later.

The backup now asks the owner to delete the key, every 20 ms, and holds the read until a write to that key arrives (`ExpiryWaits`). The owner still goes by its own clock.
The backup redirects as before if the owner has not agreed in 500 ms, if the owner has format 3, or if about 4,000 other keys are being waited for. So clocks that differ by over 500 ms can still give that `MOVED`;
the setting that [clients.md](../docs/clients.md) gives for redis-py makes it harmless there.

`story/a-backup-answers-for-a-key-that-has-just-expired` fails without the fix, and `story/a-backup-whose-clock-is-far-ahead-sends-a-read-to-the-owner` tests the last resort. Both of the tester's scripts now pass.
