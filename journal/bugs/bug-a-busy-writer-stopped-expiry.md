# One busy writer stopped expiry in its tablet

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: on a server that is over about 60% full, expiry can take more CPU time, and up to 16 steps of a saturated shard's turn; the effect on p99 is unmeasured

One connection streamed `SET k v PX 100` with 1,024 requests in flight. Under 5,000 keys were alive, but servers of 128 MiB held 294,000, and after 7 to 12 s every write got `OOM`.

There were three causes.

- The owner logged the deletions of expired keys only while fewer than 256 entries were pending, and it counted the clients' entries too. One connection may have 512.
  It now counts only its own. The test is `KeysExpireThoughAWriterKeepsManyEntriesPending`.
- A shard with no idle time gave expiry too small a share: at 220,000 keys a second it held 1.3 million, of which 22,000 were alive. Expiry now runs in every turn while its round lags and less than a third of the memory is free.
  The test is `KeysExpireOnAShardThatIsNeverIdleOnceMemoryIsShort`.
- A round took 3 s however short memory was, and the tester's stream wrote more than a server holds in that time. While memory is short and keys do expire, a round now takes 0.8 s if the shard has the time.
  The test is `KeysExpireSoonerOnceMemoryIsShort`.

Each test fails without its part. The tester's script for the second cause now passes.

**Brief keys.** An expired key still held its memory for up to a round. The first script passed at 85,000 writes a second, but at 135,000 it filled the server in 2 s, before any round had found a key.
We did not hurry the rounds on every server that is short of memory, since most have no keys that expire. `tests/known/test_memory.py::test_keys_that_live_for_100_ms_do_not_fill_a_server` showed it with smaller servers.

A write whose key lives for under 3 s now notes its slot. While memory is short, those slots are looked at every 100 ms, ahead of the round. A key that lives longer holds its memory for at most as long again.
That test then passed three times of three, and `BriefKeysDoNotWaitForTheRoundOnceMemoryIsShort` failed without it. Each write with an expiry makes one more comparison; that was not measured.
