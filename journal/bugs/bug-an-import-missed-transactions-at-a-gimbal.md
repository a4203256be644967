# An import missed transactions at a source that is Gimbal

- Row: 194
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: an import exits with 1 even if the transactions only read

While `gimbal import --redis` copied another Gimbal cluster, clients wrote to that with `MULTI`. It exited with 0, and about 300 acknowledged writes were missing.

The import adds up the calls of writing commands in `INFO commandstats`. Redis counts the commands inside a transaction, and Gimbal only `EXEC` or `TRANSACT`. Gimbal's `FLUSHALL` was missed too, since `COMMAND INFO` does not call it a write.

A command now has one of three effects: none, a write, or unclear. A rise in an unclear one fails the import, which names it. Counting inside transactions at the servers would be exact, but would not help with a source that runs 0.2.0.

`test_transactions_at_a_source_that_is_gimbal_are_noticed` fails without the fix.
