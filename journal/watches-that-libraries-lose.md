# Watches that libraries lose

**Problem.** A library that sends `EXEC` on another connection than its `WATCH` overwrites others' writes. Servers refused `WATCH` from [two libraries, by name](bugs/bug-ioredis-leaves-its-watch-behind-in-a-move.md).
That missed [redis-py, and the proxy's restart](bugs/bug-more-libraries-lost-their-watches.md), and whatever sends no name.

## No guard can be exact

Take two runs. In one, a program watches a key, another client changes it, and the program's library sends the transaction on a second connection. In the other, the program gives up after its `WATCH`,
and its neighbour on the same host sends the same transaction, which never had a watch. Every server gets the same bytes at the same times. The first must fail, and the second must run.

That covers every guard at `EXEC`, however much the servers log or tell each other. A guard at `WATCH` fails in the same way. Take a library that loses watches, and a copy of it that raises an error instead.
Until the connection changes, they send the same bytes. So a server takes both `WATCH`es, and then meets the case above, or refuses both. No behaviour can stand in for a name.

That leaves keeping the transaction on its connection. A server cannot, since the library picks the node by its own map, and a crash closes the socket. The proxy hides moves, and [now waits for the `EXEC` when it stops](bugs/bug-libraries-lose-their-watch-with-the-proxy.md).

## The options

| option | outcome |
|---|---|
| Log a mark for each `WATCH`, and fail unwatched transactions on a marked key that has changed | Not built. It fails the second run, and so redis-py's ordinary pipelines, which are transactions. Each `WATCH` and `UNWATCH` becomes a write, and nothing says when a lost watch's mark may go. |
| Give a watching connection no `MOVED` | Not built. redis-py 7.4 looks the node up for each command, so any other thread's `MOVED` takes the transaction away too. A crash sends nothing. |
| Refuse `WATCH` unless the connection has sent `KEEPS-WATCH` | Exact, but it takes `WATCH` from every sound client, `redis-cli` and plain redis-py among them. |
| Refuse every name that is not known to be safe | It does nothing for those without a name, and refuses libraries that we have not run. |
| **Know a library by its name, or else by its first request** | Built. |

ioredis opens each connection with `info` in lower case, also when it sends no name. A nameless connection that does so is refused like ioredis. The rule spares named libraries, since a pooled connection of theirs may begin so by chance.
A nameless one that does is refused too, and is told the ways out.

At the proxy, plain redis-py is safe, and is the way out that the error names. In cluster mode it has the same name, but its first connection opens with `CLUSTER SLOTS`. So a program meets the refusal at its first try, though its later connections would pass.

## What is left

A library that loses watches and is not known, such as ioredis with both its name and its ready check turned off; and a program that sends `KEEPS-WATCH` falsely.
`test_a_transaction_that_left_its_watch_on_another_connection_is_not_run` is expected to fail.
