# An import trusted a replica whose link was silent

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: an import from the replica of an idle primary waits up to 10 s before it begins

A replica says `master_link_status:up` for a minute after its link falls silent, and the import copied its old keys with exit code 0. A limit on `master_last_io_seconds_ago` would have left the first 10 s open.
So the import waited until the replica's offset grows, as it does with each ping, and failed after 15 s. That still took [a replica that lags](bug-an-import-trusted-a-replica-that-lagged.md), whose fix has replaced it.
The test is `test_a_replica_whose_link_is_up_but_silent_is_refused`.
