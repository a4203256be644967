# The event loop: short turns, and three classes of socket

**The problem.** One thread serves clients, answers heartbeats and merges bulk data. A heartbeat that waits 200 ms
behind clients causes a failover; a request that waits behind bulk data is the spike that Gimbal exists to avoid.

**The design.** Level-triggered epoll, behind `Poller`. In each turn urgent peers are read first, then clients for at
most 200 µs, then everything gathered is sent (peers before clients), and then comes one slice of background work.
Clients that did not fit keep their place; while any are left, the urgent sockets are checked with one `poll()` instead
of queueing behind them in epoll. A client gets 16 KiB of its pipeline a turn.

io_uring was [tried later](epoll-or-io-uring.md). Not tried: edge triggering, which needs a second read to learn that a socket
is empty; a nested epoll set for the peers, which costs a call in every turn and not only under overload. The 200 µs
and the 16 KiB are first guesses, and have not been tuned.

**Measured** at fb22d1e with `strace -c` on the owner's thread, one client, 5,000 requests. A GET costs one wait, one
read and one write (5,075, 5,099 and 5,250 calls with the heartbeats, and 4 of `epoll_ctl`). A SET costs three reads
and three writes: the client and two backups. With 5,000 connections open after one PING each, resident memory had
grown by under 800 bytes for each (62f7ef2), since input is read into one buffer for the whole thread.

## Two things that the first version got wrong

**Opening a socket could stall a shard for over 20 ms.** When a threaded process's table of descriptors is full, the
kernel doubles it and waits for an RCU grace period, in the thread that called `accept` or `socket`. A move opens new
connections, so this could fall in the middle of one. Time to connect and PING, at the descriptor where the table
doubles, on a busy machine (load average 28 on 32 cores):

| descriptors | 256 | 512 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|---|
| before (e63f127) | 28.2 ms | 27.6 ms | 21.4 ms | 24.8 ms | 26.5 ms |
| the table grown once at start (62f7ef2) | 0.1 ms | 0.1 ms | 0.1 ms | 0.1 ms | 0.1 ms |

**Plain back-pressure deadlocks simple clients.** We stopped reading once 1 MiB of replies was unsent. A client that
writes its whole pipeline before it reads then blocks in its write for good: a test with 30 MB of ECHOs hung. Keeping
every reply would let a few bytes of GETs pin gigabytes. So while a client's socket is full we go on reading and set
up to 32 MiB of *requests* aside, unparsed and in 64 KiB pieces. A larger pipeline hung, so [that limit has since gone](bugs/bug-a-long-pipeline-hung-for-ever.md).
