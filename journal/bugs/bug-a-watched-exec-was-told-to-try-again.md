# A watched EXEC was told to try again, and was then sent without its watches

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: such an `EXEC` gets nil and no reason, so the client learns of the trouble only from its next `WATCH`

ioredis in cluster mode watched a budget of 100, and another client took 70 of it. The tablet then stalled for 2 s, and the `EXEC` got `TRYAGAIN`. ioredis sent `MULTI` to `EXEC` again by itself,
and the budget became 99. No connection had broken.

`EXEC` uses up the watches, whatever its answer. We had [seen that danger](../watch-without-tombstones.md) for `MOVED` alone, but `TRYAGAIN` and `CLUSTERDOWN` also invite a repeat. Both say that nothing was applied,
so a server now answers nil in their place, wherever they arose, and so does the proxy when it gives up. `UNCERTAIN` stays, and no client repeats after it by itself.
We did not keep the error and fail the connection's next `EXEC` instead, since the repeat may go to another server.

`AWatchedExecThatWasNotRunIsNil` in `src/shard/repeats_test.cc` and `test_a_watched_exec_that_was_not_run_is_nil` in `tests/test_proxy_timing.py` failed without the fix. No test covers `CLUSTERDOWN` here.
The tester's script passes, at a server and through the proxy. [A client can still leave its watch behind in a move](bug-ioredis-leaves-its-watch-behind-in-a-move.md).
