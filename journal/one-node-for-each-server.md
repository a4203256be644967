# One node for each server

**Problem.** Clients saw every thread as two nodes, and every tablet as a range. With 60 servers of 8 threads, `CLUSTER SLOTS` had 0.5 to 1 MB, and each `MOVED` made a
library load it again: two handovers a second tripled the p99 of ioredis, node-redis and GLIDE. Three libraries also rely on a shape that our map did not have:

| library | assumes | or else |
|---|---|---|
| ioredis | a primary has the same replicas for all its slots | it refuses a pipeline |
| ruby-redis 4.8 | a replica's address has exactly its primary's ranges | it loses the primary, and asks a random node |
| Lettuce | `CLUSTER NODES` lists each replica under one primary, at an offset other than 0 | it finds no replica |

## Which replicas to show

A server's ranges have three different pairs of backups, so that a crash spreads its load, and every move and repair adds exceptions.

| option | trouble |
|---|---|
| each range's true backups | the three above |
| the servers that back up all of a primary's slots | there are none |
| a primary's address for each pair of backups | three times the nodes, so an auction takes more messages |
| those that back up most slots, with `MOVED` for the rest | the client has the right map already, so it reloads it and asks a replica again |
| the same with `ASK` | a new error for every client to handle |
| **the same, and the replica relays the read** | chosen; only it was built |

It is right for any map, so the layout has no rule to keep. **The price:** about two thirds of a stock client's reads at replicas take a second hop. Their cost was not measured.
A replica needs an address for each primary, and takes it from the server's next two ports. A server of one thread has only one, so a primary among such servers has one replica.

The relayed read waits in the shard's waitlist, which already gives it a deadline and its order in the pipeline. Replies share the peers' links, so a shard awaits at most
128 small ones and one large one.

## A move changed the replicas

A replica could at first take any of a server's `2 * threads - 1` other ports. A move changes which servers back up most of a primary's slots, so addresses came and went, and others passed to another primary.
One run of CI then showed node-redis five errors in a move. We first suspected that two servers had given it different maps, but one right map is enough.

- **node-redis** destroys its connection to an address that the new map lacks, with the reads in flight there.
- **ioredis** answers a replica's `MOVED` by asking the replicas of its old map again, at once, while it loads the new one. If both have changed, it has 16 round trips for that. With no help, the most that a read used was 8.

Five servers of two threads, 20 moves of 200 slots, and 64 calls in flight, of which nine tenths read at replicas. One run each:

| | 0.3.0 | before | now |
|---|---|---|---|
| moves that took an address away | 11 | 11 | 0 |
| node-redis's failed calls | 25 | 42 | 0 of 114,565 |
| ioredis's failed calls, if its map takes 100 ms to load | not run | 139 | 0 of 108,788 |
| ioredis's `MOVED`s in that run | not run | 8,994 | 59 |

| option | outcome |
|---|---|
| Answer what is in flight before giving out the map | The library goes on sending by its old map until the new one is there. |
| List every port of every server | 15 replicas for each primary with eight threads, and a connection to each. |
| A primary's replicas are the next two servers | Nothing ever changes, but among 60 servers nearly every read is relayed. |
| **Every primary offers two ports, and the matching uses them all** | Chosen. Its cost is below. |
| Never redirect a read at a replica | A client that only reads there would never learn of a new server. |
| **Relay ioredis's reads for 1 s after each `MOVED`** | Chosen. It still learns, and a read is redirected at most once by each replica. A connection that has written is left out: a check from outside had a read run behind its refused write. |

The share of reads at replicas that need no relay, in percent, by the old rule and the new. The maps are the coordinator's, in the simulator; each figure is the mean over 20 draws of the servers' ids.
The second map has had as many random moves as there are servers, each of a quarter of a server's slots.

| servers | fresh, for both rules: 1, 2 and 4 threads | after moves, 1 thread | 2 threads | 4 threads |
|---|---|---|---|---|
| 5 | 50, 50, 50 | 56, 56 | 59, 59 | 59, 55 |
| 18 | 25, 25, 25 | 31, 31 | 33, 31 | 33, 31 |
| 60 | 33, 33, 50 | 32, 32 | 34, 32 | 43, 38 |

Servers that disagreed about the replicas would redirect each other's readers for as long as an upgrade lasts. So the old rule holds beside a server of 0.3.
It also holds in the simulator's swarms, whose servers name no version; relaying is right for any layout. The new one is checked on random maps by a unit test, by one story, and by the process tests.

What is left: a server that loses its last slot [still drops out](bugs/bug-node-redis-gets-errors-in-a-drain.md), and so may any replica among fewer than three primaries.

## Commands without keys

- `SCAN` and `FLUSHALL` could already ask another owner. A shard now asks its siblings in the same way, so they flush in parallel, and a slot that passes between them is no loss to cover.
- That needed two new rules, each with a planted bug. A loss is judged only when every shard of both servers has reported. And a client's next page may reach a shard whose map is
  older than that of its last page, so that shard waits.
- `INFO`, `CLIENT` and `GIMBAL DIGEST` ask each thread. Figures that threads publish on a timer would be cheaper, but would not show the write just before.

## Measured

A quiet machine of 32 cores, three runs. `./dev bench libraries --bidders 2 --generators 12 --rounds 2 --seconds 8`: 60 servers of two threads, 180 ranges, and 75 auctions a second
for each client. The p99 at rest was 5.5 to 9.1 ms. These are the p99s over that:

| | ioredis | node-redis | GLIDE |
|---|---|---|---|
| no move | 1.14, 1.09, 1.06 | 1.30, 1.01, 1.00 | 1.23, 0.96, 1.28 |
| 16 waves in 8 s | 1.15, 1.41, 1.08 | 1.50, 1.19, 1.25 | 1.24, 0.94, 1.11 |
| 4 waves | 1.10, 1.28, 1.03 | 1.11, 1.07, 1.03 | 1.07, 1.26, 0.98 |
| copy first | 1.06, 1.12, 0.98 | 1.41, 0.98, 0.98 | 1.20, 0.88, 1.03 |

Four of the nine shams are over 1.1, so only large differences count. The medians are 1.09 with no move, 1.19 for two waves a second, 1.07 for one in two seconds, and 1.03 for copying first.
The moves carry little data, so this is the cost of the map alone, and for six clients, not thousands.

Twelve servers with a map of 45 KB and two handovers a second: ioredis 1.24 to 1.39, node-redis 1.09 to 1.36, GLIDE 0.92 to 1.12. With the former map of 466 KB those were 2.9 to 3.4, on another machine.

## Jedis and go-redis

One run of each, with pipelines of 40 reads, about 45 a second, on six servers. Failed pipelines:

| | a move | SIGTERM | a crash |
|---|---|---|---|
| Jedis 4.4.8, single commands | 0 | 0 | 0 |
| its `ClusterPipeline` | three quarters, for good | nearly all | all |
| the same, with `renewSlotCache()` after a failure | 1 | 1 | 11 |
| go-redis 9.14 | 0 | 0 | all for 5 s |
| the same, with `ReloadState()` after a failure | 0 | 0 | 3 |
| the same, reading from replicas | 0 | 0 | 0 |

Lettuce was not run: Debian lacks it and the version of Reactor that it needs.

## A server that leaves

It stayed for 300 ms after its handover, which a quiet client misses. The first plan was to note which connections had been sent a `MOVED` or a map. But redis-py and ruby-redis learn only one
slot from a `MOVED`, while libraries that have reloaded their map mostly close the connection. So it stays while any client is connected, for up to 5 s.
A client that is silent for all that time still meets a closed connection.
