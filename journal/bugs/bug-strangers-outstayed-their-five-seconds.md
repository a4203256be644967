# Strangers outstayed their five seconds

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: none

After `RESET` a connection had no login, yet stayed for ever and could send 8 MB, also once its user was removed. Servers and proxies never looked again at a connection that they had admitted.
One that logs out is now a stranger from then on. Only its unfinished request counts against the 16 KiB, so that a pipeline with `RESET` and `AUTH` in it is not closed.

At a shard's second port, a stranger that began a peer's frame after 4 s got 5 s more. The time now counts from when the connection was accepted.

`test_one_who_logs_out_is_a_stranger_again` and `test_a_stranger_gains_no_time_by_beginning_like_a_peer` fail without the fixes.
