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
