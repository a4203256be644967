# Libraries lose their watch with their connection to the proxy

- Row: none
- State: partly fixed
- Found by: an independent model tester of clients
- Cost: a stop can take one timeout longer if a connection keeps a watch

ruby-redis 4.8 with its defaults, and redis-py with `health_check_interval`, reconnect silently between `WATCH` and `EXEC`. After a restart of the proxy their transaction ran unwatched, and overwrote another's write.

ruby-redis sends no name, and redis-py sends the same one with either setting, so neither can be refused alone. The proxy can avoid breaking the connection, whatever the library:
on SIGTERM it now serves a connection that has a watch until its `EXEC`, for up to one timeout. A `WATCH` that it finds in input which it has already stopped reading is refused.
The test is `test_sigterm_waits_for_the_exec_of_a_watch`.

## What is left

A crash of the proxy, a broken connection, or a watch that is held for longer than the timeout. [No guard can be exact there](../watches-that-libraries-lose.md#no-guard-can-be-exact).
`safe_libraries_lose_their_watch_when_the_proxy_restarts.py` shows it, and checks the safe settings.
