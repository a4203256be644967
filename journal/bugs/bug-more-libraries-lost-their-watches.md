# redis-py lost its watch in a move, and ioredis when the proxy restarted

- Row: none
- State: fixed
- Found by: an independent model tester of stock libraries
- Cost: their `WATCH` is refused, unless the connection has sent `CLIENT CAPA KEEPS-WATCH`; that includes a plain redis-py at a server, which was safe

redis-py 7.4 in cluster mode followed a `MOVED` between `WATCH` and `EXEC` on a new connection. ioredis, which the servers' refusal sent to the proxy, reconnected silently when that was restarted.
Both transactions then ran unwatched, and 130 of a budget of 100 was spent.

The list of libraries lacked redis-py, and the proxy never asked it. One function now decides for both, and [also knows ioredis without its name](../watches-that-libraries-lose.md).

The tests are `RefusesAWatchFromALibraryThatWouldLoseIt`, `KnowsSuchALibraryByItsOpeningAndAtAProxy` and `tests/clients/test_watch.py`.
