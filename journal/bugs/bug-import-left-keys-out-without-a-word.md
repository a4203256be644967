# An import exited with 0 although it had left keys out

- Row: W14
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: the source's user must be allowed `CLUSTER NODES` on a cluster, and `INFO` or `SELECT`

`gimbal import --redis` exited with 0 without the keys that a Redis Cluster had already migrated to a node with no slots, and
without the keys of databases other than 0. It scanned database 0 of the nodes that own slots, and looked for nothing else.

It now asks each of those nodes for `CLUSTER NODES` before and after the copy, and fails if one shows a slot that is migrating. It
counts the keys of other databases with `INFO keyspace`, or with `SELECT` and `DBSIZE` where the user is not allowed `INFO`. If there
are any, it still copies database 0, and then says how many it left out and exits with 1.

`test_import_refuses_a_cluster_that_is_migrating_a_slot` and `test_import_says_that_it_left_other_databases_out` fail without the fix.
