# Passing requests on

**Problem.** Four libraries [turn a `MOVED` into a wrong answer](what-stock-libraries-get-wrong.md), in any move and with no fault. Every other reply had been tried. But a `MOVED` is also the only way in which they learn the map.

## The way

A session sends such a request to its own server's gateway, over a duct of its own (`shard/passage`). To `RequestsInFlight` the gateway is one more shard, so the rules that keep a pipeline's order
among threads keep it here too, also when the slot comes back. Order within a slot, runs, `ONCE`, retries and timeouts are the gateway's. A server without `--gateway-port` runs one gateway thread, which dials nobody until it is needed.

| option | why not |
|---|---|
| Hand the whole connection to the gateway | There `SCAN`, `DBSIZE` and `CLUSTER SLOTS` mean the cluster, and own slots would take the long way too. |
| Let the shard call the client library | It needs the gateway's order and runs a second time; without runs, a pipeline of 20,000 writes takes as many round trips. |
| Extend `read_relay` to writes | A third router, on links that carry the log. |

## Whom

| option | outcome |
|---|---|
| Everybody | No direct client would ever learn the map. |
| Every connection of those libraries | Most programs never meet the bug, and would pay a hop for good. |
| Close the connection in place of `MOVED` | Read in redis-py 7.4, and not built. Its asyncio client then reloads without closing the others, but runs again the commands of a pipeline that returned 0 or nil, at other servers. |
| **By library, and by how its host has worked within a minute** | Built: `shard/redirect_guard`. |

redis-py has one name for both its clients. The asyncio one sends `LIB-VER` without waiting for the reply to `LIB-NAME`, so a server holds that reply for up to 2 ms. One connection that shows it marks the host.
At first it counted only while it wrote at this server. But a program with one hot counter writes at one server and is redirected by another, so now only a user without the right to write is spared.

Two wrong guesses, each shown by the old scripts:

- **A program's first pipeline has no history.** redis-py's threads reordered one in the first of 25 moves. So a connection is passed on for its first 2 s.
- **ioredis writes a pipeline in one piece.** Commands that are merely not awaited go one by one, and the first, alone, got its `MOVED`. So none of its writes is redirected, and it learns by its reads.

## Measured

One run of each script that used to show a bug, on a crowded machine.

| | before | now |
|---|---|---|
| increments too many by redis-py's asyncio client, in 4 moves | 67 | 0 of 16,000 |
| the same by ruby-redis's pipelines, in 25 moves | 6,089 | 0 of 309,000 |
| redis-py's pipelines out of order, with threads | 5 | 0 |
| ioredis's reads that overtake their writes | 218 | 0 of 78,525 |
| ioredis's 20,000 `SET`s while the slot comes back | wrong after 12 cancels, before the second guess was mended | right in 38 |
| ruby-redis writes between `WATCH` and `MULTI` | a lost update | nil |

The hop, as medians of a Python client on a crowded machine, in three runs: a `GET` took 84 to 89 µs in place of 34 to 38, an `INCR` 213 to 237 in place of 155 to 172, and a pipeline of 1,000 took 1.3 to 1.45 times as long.

GLIDE used to reorder batches in a `gimbal restart`. In three runs of three restarts it did not, in 36,588 batches. None of its requests is passed on; the likely reason is that the listening socket now outlives the process.

## What is left

- **`read_relay` stays.** At many servers most reads at a replica's port need it, and a passage for each such connection would take four descriptors and a session. The simulator's servers also have no gateway.

- **A client that keeps its old map can miss a new primary.** Nodes sweep the slots that they have lost for an hour, so its sweeps are refused after half of that, and its `DBSIZE` at once.
- **redis-py's threads.** If its dependent pipelines all go to a few servers, another server still redirects it. The reload can then split a pipeline for a slot that has moved too.
- **Libraries that cannot be told from others**: redis-py 4.3.4 sends no name, and spells commands as any tool does (J32).
- **A broken connection.** ioredis and GLIDE then send each command to a node of their own choosing, and the owner sees nothing of the command before. Any library may send a write again (J23).

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

| library | is passed on | learns the new map |
|---|---|---|
| redis-py 5 and later, asyncio | always, if its user may write | when a connection breaks, or by `await client.nodes_manager.initialize()` |
| redis-py 5 and later | while it pipelines a write with other commands for that slot | from its first `MOVED` after that |
| ruby-redis 4.8, and any nameless client that spells commands in lower case | while it pipelines a write with other commands, or has a watch | the same |
| ioredis, iovalkey | its writes, while it pipelines them with other commands for their slot | from any read of a slot that has moved |

"While" means that this library on that host has done so at this server within a minute. redis-py and ioredis are also passed on in a connection's first 2 s.

- **It costs a hop.** `gimbal_requests_passed_on_total` counts those requests. To have `MOVED` all the same, put `follows-moved` in the connection's name: `client_name=` in redis-py, `id:` in Ruby, `connectionName` in ioredis.
  That is safe with `reinitialize_steps=0` in asyncio, a client for each thread, or transactions in place of pipelines.
- **Such a client may not know a new primary.** Once there is one, its `DBSIZE` gets an error, and after half an hour so do its `SCAN` and `FLUSHALL`. Reload the map.
- `WAITAOF` gets `UNCERTAIN` if some of the connection's writes were passed on. A connection that has sent one is redirected from then on.
- A server that stops closes these connections between two requests. That can be within a pipeline of ruby-redis, which then raises an error or [sends it again](../docs/clients.md#safe-settings).
