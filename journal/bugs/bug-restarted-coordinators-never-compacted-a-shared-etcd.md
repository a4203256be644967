# Coordinators that restarted daily never compacted a shared etcd

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: one more key, and a read and a write for every 1,000 revisions of a shared etcd

The day for which a shared etcd's history is kept was counted in the process. A coordinator that was restarted every 20 hours had compacted nothing after 100.

The key `age` now has a revision and how old it is. Each coordinator adds the monotonic time between two writes of its own. A date would have been simpler, but one wrong wall clock would then end other users' watches.
The test is `test_coordinators_that_are_restarted_daily_compact_a_shared_etcd`.
