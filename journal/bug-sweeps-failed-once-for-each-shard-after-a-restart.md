# After a clean restart of the cluster, a stock client's sweeps failed once for each shard

- Row: none
- State: partly fixed
- Found by: an independent tester
- Cost: a sweep of every primary that spans a move and then a whole shutdown and restart can again miss the slot that moved

After `gimbal local down` and `up` with 10 shards, redis-py's `scan_iter()` failed 10 times in a row, and so did `flushall()`. [An earlier
fix](bug-a-sweep-missed-slots-across-a-restart.md) had caused that: a process whose first map gives it no slots fails one sweep. An heir's first map often comes before it has joined.
A stock client stops at the first error, so each attempt used up the warning of one node.

If the first map shows a shutdown and does not list the process yet, the first map that lists it now decides. An heir has its slots back in that one, and
does not warn. `test_a_clean_restart_of_the_cluster_fails_no_sweep` fails without the fix.

We first looked in the first map for what the earlier process at this address owned. That failed, since a process that is not listed finds no address of its own there.

**What remains.**

- A rolling restart really moves every node's slots, and `gimbal recover` may. For ten minutes after either, each node fails one sweep, so a stock client
  may need as many attempts as there are shards. This is by reading. The proxy, Gimbal's client and `gimbal flush` are not affected.
- An heir does not know which slots its ancestor had lost just before the shutdown; that would take a new item in its files. A sweep that began before such a move and goes on
  after the restart misses the slot with no error. `test_a_sweep_that_spans_a_move_and_then_a_restart_of_the_cluster_fails` is expected to fail.
