# After a recovery, a full server refused reads of hashes

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: each hash that a recovery brought back can take a full server 24 bytes further

9,485 of 20,000 `HGET`s got `OOM`. A read records the expiry of a field, which in a recovered slot adds [a note](bug-notes-of-expired-fields-filled-a-cluster.md). For a short field that takes more than it frees, and the overdraft ran out. 0.2.0 has no such notes.

The expirer logs the same entry without asking for room. So a read that is refused room now logs it too. The test is `AFullServerAnswersReadsWhoseExpiriesTakeMemory`.
