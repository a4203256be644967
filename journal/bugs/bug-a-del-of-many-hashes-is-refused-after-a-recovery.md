# After a recovery, a DEL of 32,000 hashes is refused

- Row: none
- State: open
- Found by: an independent model tester of the latest fixes
- Cost: none yet

About 55,000 keys are documented. By reading, 0904261e caused it: `ForgetOrigin` makes four metered lookups for each hash in a slot that was ever recovered. That commit stays, since without it the notes of expired fields filled the memory.
No fix has been tried. The expected failure is `tests/open/scripts/del_of_many_hashes_is_refused_after_a_recovery.py`.
