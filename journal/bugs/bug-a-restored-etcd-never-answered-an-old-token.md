# With `--etcd-user`, the restore of etcd ended all failover

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a login after every eight calls in a row that fail

etcd served, but the coordinator said that it could not be reached. A token ends in an index of etcd's log, and etcd waits until it has come that far. A restored etcd begins a new log,
so every call timed out, and the token was dropped only on a refusal.

It is now also dropped after eight failures in a row. Fewer are an election, in which a login would only add its own timeout. The test is `test_a_coordinator_logs_in_again_at_a_restored_etcd`.
