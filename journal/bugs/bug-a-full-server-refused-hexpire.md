# A full server refuses HEXPIRE

- Row: none
- State: partly fixed
- Found by: an independent model tester of data types
- Cost: none measured

Deadlines that took a hash past 2 KiB moved it into pages, which a full server refused at once. It now [stays flat](bug-a-full-server-refused-hdel-of-an-old-hash.md).
The test is `AFullServerGivesDeadlinesThatTakeAHashPastTheSizeForPages`.

A deadline also takes memory itself: in a large hash, a second copy of the field's name and about 15 bytes. That comes from the overdraft for deletions, which lasted for about 1,500 fields at 128M.
For short values, deadlines can more than double a hash. So allowing them all would need over half of every server to stay empty, or an overdraft with no bound, which the planted bug `admission.overdraft_has_no_bound` shows to break the budget.
`tests/open/scripts/full_server_refuses_to_give_fields_an_expiry.py` shows what is left.
