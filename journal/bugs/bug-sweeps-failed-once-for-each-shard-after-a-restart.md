# After a clean restart of the cluster, a stock client's sweeps failed once for each shard

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: after a rolling restart a scan lists many keys twice

**An address now [covers the slots that it has lost](../sweeps-cover-lost-slots.md)**, whichever process is there. `test_sweeps_span_a_rolling_restart` shows that. The rest of this entry is about the earlier design, whose tests went with it.

After `gimbal local down` and `up` with 10 shards, redis-py's `scan_iter()` failed 10 times in a row, and so did `flushall()`. [An earlier
fix](bug-a-sweep-missed-slots-across-a-restart.md) had caused that: a process whose first map gives it no slots fails one sweep. An heir's first map often comes before it has joined.
A stock client stops at the first error, so each attempt used up the warning of one node.

The first remedy let an heir that joined with any slots keep quiet. That brought a wrong answer back: a sweep that spanned a move and then the restart missed the slot that had moved.

Now a shard that stops writes down the slots that a sweep may still look for at its address: those that it owns, and those that it has lately lost. Its heir counts each of
them as lost for as long as it does not own it. It also assumes that its ancestor was swept. So an ordinary restart fails no sweep, and one that follows a move does.
`test_a_clean_restart_of_the_cluster_fails_no_sweep` shows the first, and `test_a_sweep_that_spans_a_move_and_then_a_restart_of_the_cluster_fails` the second.

We first looked in the first map for what the earlier process at this address owned. That failed, since a process that is not listed finds no address of its own there.

**What remains.** A rolling restart really moves every node's slots, and `gimbal recover` may. For ten minutes after either, each node fails one sweep, so a stock client
may need as many attempts as there are shards. `test_a_sweep_that_begins_after_a_rolling_restart_needs_no_attempt_for_each_shard` shows that, and is expected to fail:
after a rolling restart and `gimbal rebalance`, each of five nodes failed one `SCAN`. That `gimbal recover` may do so is by reading. The proxy, Gimbal's client and `gimbal flush` are not affected.
