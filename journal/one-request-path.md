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

## The rules in 0.4.0

### Threads

A **shard** is a thread with its own connections, copy of the map and slots. A connection at any thread reaches every slot that its server holds:
`shard/session` looks the slot up in the server's `shard/slot_directory`.

- **A read** runs on the thread that received it, in its `shard/shared_reader`, unless it must wait. It holds only that slot's latch (`store/memory/slot_latch`),
  which the slot's shard takes for each change.
- **Anything else** runs on that shard's thread, in its `shard/request_runner`. If that is another thread, `shard/forwarder` carries the request there and back.
  `shard/requests_in_flight` and `shard/held_order` keep a pipeline's order.
- **Commands without keys** answer for the whole server, which clients see as one node (`command/node/topology`). They use what the threads share (`command/node/shared_state`),
  or ask each thread (`command/node/survey`). `shard/read_relay` passes a replica's read on to another server.
- **A request for another server's slot** gets `MOVED`. If `shard/redirect_guard` finds that unsafe for its library, `shard/passage` takes it to the server's gateway instead.

| thread | does | in |
|---|---|---|
| a shard, `--threads` of them | requests, replication, and everything else that touches its slots | `node/server/shard_thread` |
| the gateway's, `--gateway-threads` of them; without a spare core, the shards' own | plain clients' sessions. Each thread has a client of the cluster for each class of work (`gateway/lanes`), which reaches the own shards through memory (`io/net/duct`). An auction's keys are one `gateway/key_row`, which that client reads as a batch (`client/routing/batch_reader`) | `gateway/worker`, `node/server/server_gateway` |
| the bulk relay | the system calls, checksums and copies of bulk data, and the indexes of the slots that arrive, while the server has a core to spare and no shard waits for a CPU; it reads only records that a shard has pinned, and writes only to blocks that a shard has lent it | `node/server/bulk_relay`, `delivery` |
| a scribe for each shard | writes and syncs its files | `node/server/disk_thread` |
| the pager | faults pages in ahead of need, makes them huge, and gives back those that have been free for some seconds | `store/paging/pager` |
| others | HTTP, host names, the log | `node/http/http_server`, `io/net/resolver` |

A shard works in **turns** (`ShardThread::Turn`, and then `Shard::FinishTurn`). A turn reads what has arrived, runs it, and sends to peers and then
to clients.

**The scheduler** (`scheduler/scheduler`) decides how the thread spends its time. Background work, such as merging, donating, cleaning, freeing,
expiring and saving, comes in *slices* of some tens of microseconds. It runs in turns that found no input, so a request usually waits behind one slice at most.
A shard that is never idle still gives it a small share. Cleaning, saving and expiring get a longer slice in every turn while they are urgent, as expiring is when its round lags and under a third of the memory is free.
The scheduler also decides when a busy shard gathers its output, and when a shard polls instead of sleeping.
On a CPU that it shares, a shard lets the next thread run after 1.5 ms (`TimeSlice` in `node/server/cpus`; Linux 6.12 or later).

Each bulk connection also has a pace (`io/peer/link_pace`), which the kernel keeps, so that it builds no queue on a link. A filler asks for only about 0.2 s of data ahead (`tablet/fill/pull_window`). Together they set [the pace of a move](pace-by-spare-time.md#pace).

A **coordinator** decides on one thread (`node/coordinator/coordinator_thread`). Its HTTP threads post their calls to that one
(`node/coordinator/admin_routes`), but write the status and the metrics from `node/coordinator/snapshots`. One more thread records decisions in etcd (`io/etcd/etcd_store`),
and another compacts it (`io/etcd/etcd_upkeep`).

### One write, file by file

`SET k v` arrives at the owner of its slot.

1. `node/server/client_port` reads it. `shard/lookahead` prefetches the records of the whole batch, and `shard/session` then parses
   each request (`command/request_parser`) and finds it in `command/table`.
2. `shard/executor` finds the slot's replica in `tablet/slots/slot_table`; if this shard is not the owner, the reply is `MOVED`. It runs
   the handler (`command/data/strings`) against a `shard/slot_transaction`, which reads the pending log and the store, and only
   gathers the writes.
3. `tablet/log/admission` checks that every member has the memory. The write gets the next version and joins `tablet/log/pending_log`. Its
   reply is made, but waits in `shard/waitlist`.
4. At the end of the turn `tablet/log/owner` sends each backup one `Append` with all that the turn ordered, through `io/peer/mesh`.
   A busy shard keeps it for [the link's tick](gathering-entries.md#batching-and-sizes), if `shard/write_pace` says that the client is in no hurry.
   `tablet/log/backup` adds the entries to its own pending log, and sends an `Ack`.
5. At the end of the turn that has every `Ack`, `Replica::CommitThrough` applies the entry to the slot's `tablet/slots/copy`: into `store/slot_store`, and to
   `disk/saver`. The waitlist releases the reply, and the session sends it in its place in the pipeline.

A read ends at step 2, once `tablet/log/promises` shows that no other member can have gone on to a later epoch.
If it meets an expired key at a backup, `shard/expiry_waits` holds it and asks the owner, whose `shard/expirer` logs the deletion.
