# phpredis fell a reply behind after a move

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: one `DISCARD` without `MULTI` succeeds after an `EXEC` that got an error from its slot, where Redis would refuse it

A slot had moved, and the next transaction of phpredis 5.3.7 got `MOVED` at `EXEC`. The library then sent `DISCARD`, and read only a part of the error that it got.
From then on it took each reply for that of the next request, so its `GET`s returned other keys' values.

Redis gives such errors while the commands are queued, when the transaction is still open. Gimbal gives them at `EXEC`, which ends it.
Redirecting earlier would not do: on Redis 7.0 the same steps left the library inside `MULTI`.

The server and the proxy now note that an `EXEC` has got an error from its slot, and answer the next `DISCARD` with `OK`.
`test_discard_may_follow_an_exec_that_was_redirected` and `DiscardMayFollowAnExecThatTimedOut` show it. The tests do not run phpredis itself.
