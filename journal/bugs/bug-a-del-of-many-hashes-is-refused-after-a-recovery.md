# After a recovery, a DEL of 32,000 hashes was refused

- Row: none
- State: fixed
- Found by: an independent model tester of the latest fixes
- Cost: a DEL of over about 900 hashes leaves the others' notes, of 24 bytes each, until they expire

About 55,000 keys are documented. 0904261e caused it: `ForgetOrigin` makes four metered lookups for each hash in a slot that was ever recovered.

Even one lookup for each would take the limit to about 45,000. A note that stays does no harm but for its room, since its seal matches no later record. So `DEL` forgets notes only in the first millisecond of its request,
and where the same transaction wrote the hash, which can leave the seal as it is. The test is `ARecoveryDoesNotShortenTheLongestDel`.
