# The proxy refused a busy connection's fresh writes as too old

- Row: none
- State: partly fixed
- Found by: an independent model tester
- Cost: a connection that sends its own `ONCE` writes, and has been ahead of the proxy for a second, may take about 1 MiB more of the clients' memory; the effect on speed is unmeasured

A client kept 5,000 writes with its own `ONCE` in flight, and the proxy was paused for 2.5 s. Some five seconds later, over 100,000 writes that were sent long after the pause got `UNCERTAIN`.
The fixes for repeats [behind a pause](bug-a-repeat-behind-a-pipeline-outlived-a-pause.md) and [behind unread replies](bug-a-repeat-waited-behind-unread-replies.md) count input as old until the proxy has caught up.
It never catches up with such a client, so the input grew older without end, and with the second fix it needed no pause for that.

The proxy now reads up to 1 MiB ahead on such a connection, so that it can find the socket empty while requests still wait. If it does so twice, a second apart, and has not held the client back in between,
then whatever follows was sent after the first time. `InputDates` keeps those positions in the stream, and their times.
The tests are `test_a_connection_that_is_always_ahead_of_the_proxy_does_not_grow_old` in `tests/test_proxy_timing.py`, and `InputDates` in `src/proxy/pauses_test.cc`.

A client that stays more than 1 MiB ahead for 8 s still gets `UNCERTAIN` for its own `ONCE` writes, with no fault. They are not applied. Its kernel holds input back, and the proxy cannot learn for how long.
One could assume a size for the client's send buffer, and date input by that. It was not done, since a client with a larger buffer would then have its repeat applied twice.
`tests/known/test_clients.py::test_a_client_that_never_waits_for_replies_can_write_with_once` shows it.

A first attempt added only the length of a pause to the input's age. It passed the tester's case, but does nothing for a wait with no pause.

A name with [`@born`](../a-floor-under-forgotten-outcomes.md) needs no dating by the proxy, and is not affected.
