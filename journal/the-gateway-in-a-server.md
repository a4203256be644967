# A gateway reaches its own server through memory

## The problem

A gateway's client dials every server, and so also the one in its own process. On three servers that one has every key.

## Options

CPU time for a round trip of 1,500 bytes each way, with `epoll`, when neither thread has to be woken. Three runs of a small program, on a busy machine.

| | µs | verdict |
|---|---|---|
| TCP over loopback | 11.2 to 12.4 | TLS comes on top. |
| A pair of Unix sockets | 5.6 to 7.1 | Needs the least code. |
| **Buffers in memory, with an `eventfd` as the bell** | **2.3 to 2.7** | **Chosen.** |
| Reading the store on the gateway's thread | not built | It would save the wake-up too. But a read needs its thread's own membership lease and cluster clock, which only shards keep. |

The duct sits under `Socket`, so a shard takes it as any client's connection. A link of its own into the shard would have needed the input queue, the memory account and the limits a second time.
An `eventfd` is always writable, so a shard polls while a gateway leaves half a megabyte unread. The gateway empties it in each turn.

## What it gained

Three servers of two threads on a quiet machine of 32 cores; auctions of 40 keys, Zipf 0.8, one write in nine. Three runs of each, in turn, before packets were gathered.
The host took CPU time from one run over TCP, which gave its worst figure in both rows.

| | TCP | memory |
|---|---|---|
| keys a second, with 60 auctions or writes in flight | 486,000; 581,000; 600,000 | 589,000; 658,000; 700,000 |
| median auction at 45,000 keys a second, µs | 405; 447; 556 | 441; 448; 484 |

So it saves CPU time, and no latency. Gimbal's client, going direct, took 181 to 226 µs.

## Polling, which gained nothing

At a light load a gateway is 0.24 to 0.28 ms over a direct read, and the goal is 0.2. The guess was that its thread sleeps twice for each auction, while shards poll.
So it was given a shard's rule for polling. Six servers, three runs of each:

| median auction, µs | sleeping | polling |
|---|---|---|
| 45,000 keys a second through one gateway | 458; 467; 530 | 474; 477; 483 |
| over Gimbal's client in the same run | 181; 239; 258 | 208; 230; 240 |
| 600,000 through six | 596; 673; 796 | 552; 574; 730 |

The ranges overlap, so it was not kept. The host took CPU time in these runs, and it was not checked whether that had turned the polling off. Where the time does go has not been profiled.

## What is left

Cluster libraries that go direct still get `MOVED`, and with it their known wrong answers. Pointed at a gateway they see one node, and get no `MOVED`.
To end those at the servers' own ports, a shard would have to pass a pipeline on from its first redirected request, in order.

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

- **Packets are shared.** A quiet link sends at once. Once packets queue, on the network or for a CPU, requests wait a few times as long as that queue, and leave together.
  Among more than eight servers, a queue of over 1.5 ms also keeps each link's packets up to 35 ms apart, both ways, so that the network empties.
  So does a saturated CPU, by up to 8 ms. A gateway that mostly waits for its CPU then also looks for input only once in up to 1 ms, and so do its servers' shards if they wait for theirs.

### When it gives up

A request that has no result 1.8 s after the gateway read it gets an error, so every answer comes within 2 s.
If you would rather wait through a slow failover, use a proxy and raise its `--timeout-ms`, up to 50 s.

- The time includes the wait for earlier requests, and for other clients' large replies. It leaves out the connection's own large replies, and a client that is slow to take them.
- All the keys of an `MGET`, and all of a long pipeline, share it. What late requests kept from being asked for gets a sixteenth of it more, unless its tablet is late too.
- `DBSIZE` and `FLUSHALL` have that long for each part, and their time does not count against the requests behind them.
- `FLUSHALL`s that wait together share one sweep. It stops with `UNCERTAIN` one timeout after its clients have closed their connections or their sending halves.

### Your own names and deadlines

A `ONCE` of your own with `@born` is passed on as it is. One without may be a repeat already. So the gateway tries it for at most 8 s, whatever its timeout, and then
answers `UNCERTAIN`. Time in which the gateway was paused or frozen with its clock, or left the connection's input waiting, counts too, for all that the connection sends until the gateway has caught up.

The gateway reads up to 1 MiB ahead to learn when a busy connection's requests were sent. So keep less than that in flight: a stream that stays further ahead for 8 s gets `UNCERTAIN`.

After `GIMBAL DEADLINE`, a write is passed on only until that deadline, and may run up to 2 s later.

### Size and limits

- A busy thread gives connections to an idler one, between two of their requests.
- Batch jobs, and connections that send 8 KiB or more at once, [yield to short requests](../docs/clients.md#overload-and-batch-jobs) as at a server.
- A connection has at most 512 requests in flight, of which eight keys of `MGET`s or `GET`s count as one. It is not read while it holds 1 MiB. A longer pipeline or `MGET` simply goes in parts, and in smaller ones while
  tens of thousands of requests are in flight.
- A connection's waiting commands for one slot go together, up to 128 for each round trip. Scripts, transactions, `ONCE` and undated names go one at a time for each slot,
  and so does a write to a key after its `GETV`, `SETV` or `DELV`. `SCAN`, `WATCH` and the like run alone.
- A gateway shares its server's memory for clients, and is assured of a third. A proxy's connections get about a third of its `--memory` (512M by default, and at least 128M). Beyond that, those that hold most and make least progress are closed.
- The servers keep a gateway's latest reply for each slot, and one more for each write that was in flight there beside it. While any server of 0.3.0 is up they keep every reply for 75 s.
- Requests and replies of over 64 KiB, and costly commands, use a second connection to each server, so short requests do not wait behind them. Such a reply costs one more round trip.
- A connection may have about 4 MiB of expected replies in flight. Once 2,048 requests are in flight, it gets an equal share of those.
