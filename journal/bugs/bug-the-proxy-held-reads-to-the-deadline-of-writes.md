# The proxy held some reads to the deadline of writes

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

After a connection's `GIMBAL DEADLINE` had passed, the proxy answered `UNCERTAIN` to `SCAN`, `DBSIZE`, `WATCH` and a transaction that only reads. It was never released.

The proxy took every request that runs alone, and every transaction, for a write. It now gives the deadline only to those that a server would, and to `FLUSHALL`. `test_a_deadline_that_has_passed_stops_only_writes` shows it.
