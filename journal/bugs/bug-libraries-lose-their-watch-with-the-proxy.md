# Libraries lose their watch with their connection to the proxy

- Row: none
- State: partly fixed
- Found by: an independent model tester of clients
- Cost: a stop can take one timeout longer if a connection keeps a watch

ruby-redis 4.8 with its defaults, and redis-py with `health_check_interval`, reconnect silently between `WATCH` and `EXEC`. After a restart of the proxy their transaction ran unwatched, and overwrote another's write.

ruby-redis sends no name, and redis-py sends the same one with either setting. The proxy can avoid breaking the connection, whatever the library:
on SIGTERM it now serves a connection that has a watch until its `EXEC`, for up to one timeout. A `WATCH` that it finds in input which it has already stopped reading is refused.
The test is `test_sigterm_waits_for_the_exec_of_a_watch`.

## What is left

A crash of the proxy, a broken connection, or a watch that is held for longer than the timeout. [No guard can be exact there](../watches-that-libraries-lose.md#no-guard-can-be-exact).
`safe_libraries_lose_their_watch_when_the_proxy_restarts.py` shows it, and checks the safe settings.

## Why the proxy cannot tell

We recorded what each library sends when its connection is cut after `WATCH k` and `GET k`, and what an innocent program sends. That one gives its watch up, and a new client sends a transaction that never had one.

| library | the second connection, in both runs | the innocent client |
|---|---|---|
| ruby-redis 4.8 | `multi`, `set k 99`, `exec` | `Redis.new.multi { ... }` |
| redis-py 7.4 | `CLIENT SETINFO` twice, `PING`, `MULTI`, `SET k 99`, `EXEC` | a default `Redis()`, with `ping()` and then a pipeline |

Both connections' bytes were equal in the two runs. So a guard at `EXEC` fails the innocent program too, even if the proxy's watches outlived it.

That leaves refusing the `WATCH`. redis-py with health checks can be known, since it opens with `PING` before it names itself. But 0.2.0's documents send programs to the proxy for their watches, and those would all stop working. ruby-redis cannot be known at all.
