# A failed WATCH aborts a later transaction on its connection

- Row: none
- State: partly fixed
- Found by: an independent tester
- Cost: a transaction that watches one slot and writes another, and so always gets `CROSSSLOT`, runs without a watch if its `WATCH` has got an error

When `WATCH` gets `TRYAGAIN` in a slow failover, redis-py takes it that nothing is watched, and puts the connection back in its pool with no `UNWATCH`. The next `EXEC` on that connection got nil and was not run, though it watched nothing.

The nil is deliberate. A client that has sent `WATCH`, `MULTI` and `EXEC` together, or that goes on after the error, would otherwise run its transaction unguarded and overwrite another client's write. The server sees the same commands from
such a client as from the pool's next user.

But a watch can guard only a transaction of its own slot. So the server and the proxy now note the slot of the failed `WATCH`, and run an unwatched transaction of any other slot.
`AFailedWatchStopsOnlyATransactionThatItCouldHaveGuarded` fails without the fix.

## What is left

In the same slot the two clients cannot be told apart, and nil is the answer that loses no write. It is also given to a transaction without keys, and in every slot after watches have failed in 64.
`tests/known/test_clients.py::test_a_failed_watch_aborts_no_later_transaction` now uses the same slot, and is expected to fail. Its other case has another slot, and must pass.
