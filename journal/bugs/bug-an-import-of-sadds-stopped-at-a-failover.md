# An import of `SADD`s stopped at a failover

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: the outcomes of more commands count against the tool's share of memory

Only a list of twelve commands went under `ONCE`. The list is gone: every write gets a name, unless it has its own.
The test is `test_an_import_repeats_any_write_under_its_name`.
