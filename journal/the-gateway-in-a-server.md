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
