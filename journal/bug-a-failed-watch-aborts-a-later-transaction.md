# A failed WATCH aborts a later transaction on its connection

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

When `WATCH` gets `TRYAGAIN` in a slow failover, redis-py takes it that nothing is watched, and puts the connection back in its pool with no `UNWATCH`. The next `EXEC` on that connection gets nil and is not run, though it watched nothing.

The nil is deliberate. A client that has sent `WATCH`, `MULTI` and `EXEC` together, or that goes on after the error, would otherwise run its transaction unguarded and overwrite another client's write. The server sees the same commands from
such a client as from the pool's next user, so we know of no rule that serves both, and have tried none.

`tests/known/scripts/failed_watch_aborts_a_later_plain_transaction.py` shows it.
