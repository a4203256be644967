# One request path for every connection

**Problem.** Only a [multiplexed connection](one-connection-to-a-server.md) reached all of a server's shards, so stock clients had to see every thread as a node.
There were two request paths. A plain `Session` kept its waiting requests in its own list. A `Multiplexer` forwarded each write, even to its own thread,
where a `SessionPool` lent it a whole `Session`.

**The design.** A request that cannot be answered at once is one object, `Request`, which goes to the shard that holds its slot and comes back with its reply.
The connection's side (`Session`) parses, routes and orders replies. The shard's side (`RequestRunner`) runs, holds and times out.
A multiplexed connection differs only in that its requests keep no order, and its replies are numbered.

## Order across threads

The promise is for each key, so only requests for one slot need an order. A connection's requests in flight for a slot are all at one shard, and an inbox keeps their order.
A read runs on the connection's thread only if none is in flight for its slot. These were considered and not built:

| option | why not |
|---|---|
| Keep a request at its connection until the earlier ones for its slot are answered. | Pipelined writes under one hash tag would take a round trip to the backups each. |
| Give each connection a second session at every shard that it uses. | 4,000 connections on 8 threads would have 32,000 sessions, and a multiplexed request would still need one to itself. |
| Let the connection's thread order a write under the shard's lock. | The shard's thread must still be woken to send it, so no wake-up is saved. |

## Requests that come back without having run

A plain connection used to stop reading at 1 MiB of unread replies, and refused nothing. Forwarded requests are read before their replies exist: 500 reads of 1 MiB can be in flight.
A multiplexed connection answers the excess with `TRYAGAIN`, but a stock client passes that to its caller.

So a shard sends such a request back, and sets a flag that makes every shard send back all of that connection's requests that have not run. When none is in flight and the
client has read, the connection sends them again in order. The same rule serves a slot that passes between two shards of a server, which costs the client no `MOVED`,
and a long pipeline of costly requests, which would otherwise time out in a shard's queue.

## Which shard

Each shard has its own copy of the map, and one may be behind another. A thread that went by its own could send a client back to the old owner while its neighbour already serves.
So a server has one `SlotDirectory`, written from the newest map that any shard has. A slot that leaves the server keeps its entry, because its old owner serves until it is sealed.

## Wrong at first

A connection read nothing more while a costly write was unanswered, which made a pipeline of large `MSET`s take a round trip each. It now waits only until the write has run,
or, at another thread, while eight requests are ahead.

## What it costs

A forwarded write wakes two more threads, if they sleep. With `--busy-poll off`, at 100,000 keys a second on three servers of two threads, a write's median went from 166 µs at `60206d1` to 201, while that of a batch of 20 reads
went from 180 to 125. With polling they went from 69 to 81, and from 103 to 79. Those are single runs on a busy host. Reads are eight keys in nine, and have the deadline, so the trade was kept.

Forwarding by an old owner to another server was not built. It would add a hop to every request for the moved slots, where a redirection adds one to a few.

## Capacity: the goal was missed

The goal was 1.4 times the capacity of `60206d1` for a stock client, with p99 within 3 ms. These are three runs in turn on a quiet machine of 32 cores: six servers of two threads, 4 million records, and 2.5 s at each rate.
`ce605ae7` also has the changes to writes and to the layout, so this does not show what one node gains by itself. No answer was wrong.

| thousands of keys a second | `60206d1` | `ce605ae7` | ratio of medians |
|---|---|---|---|
| 200 connections to a server | 1,692, 1,809, 1,836 | 1,952, 2,079, 1,937 | 1.08 |
| 4,000 asked for | 1,138, 1,206, 1,055 | 1,360, 1,411, 1,339 | 1.19 |

With 200 connections and about 1.5 million keys a second, p99 fell from 1.6 to 2.3 ms to 1.1 to 1.2. With 4,000 it was worse below capacity: 1.4 to 1.6 ms at about 765,000, where `60206d1` had 1.0 to 1.3 at about 950,000.
That was not traced; the wait of writes for their link's tick is the first suspect. An auction comes with five single writes, whose messages one node for each server does not save.
