# The client chooses among the copies

**Problem.** Every key has three copies that give linearizable reads, and the client read from the owner unless that was silent. So an auction
asked as many servers as it could. And a server that answered everything 20 ms late was never silent, so only hedges, at most 5% of reads, could get round it.

**Few servers.** The reads of one flush are placed together, by the greedy algorithm for set cover: take the server that holds the most
remaining keys for its cost, and repeat. A read then moves to its owner if that is being asked anyway, since a backup must wait for a pending write of the key
to commit and an owner need not.

**Quick ones.** A server's cost comes from its recent round trips, or its present silence if that is longer, and from the reads in flight, as in C3.
Delay is measured against the client's own p99, so nothing depends on how fast the network is. Beyond twice that a server is slow, and gets no read that
another copy can take. As in Prequal, pings and not reads find out when it is well, so no auction is spent on finding out that it is not.

- A round trip ends when the kernel received the reply, not when the client read it. Otherwise a client that is busy for 5 ms would blame every server that it had asked.
- A read that a later request has overtaken is held for some other reason, such as a failover, and is not counted against its server.
- Clients do not act together: equal servers are chosen at random, the pings are jittered, and cost falls smoothly as a server recovers.

**What this made needless:** the connection for writes, up to four spare connections for getting round held reads, and the sketch that found hot keys.
A hot key now leaves its owner when that has a queue, which is when it matters.

## Measured

All of this ran on 32 cores that other work was using, once each, so the counts are sound and the late auctions are rough. It needs repeating on a quiet machine.

**Sixty servers of five shards**, 32 clients, 150,000 keys a second, load average 12 before the run (`./dev bench auctions`, at 9079477). The earlier client could not be measured in this shape, since the machine was then too busy for either.

| | |
|---|---|
| messages for an auction's reads, with hedges and pings | 15.3 |
| connections to a server | 1 |
| whole auctions, median and p99: only reads; 8 reads to a write | 0.64, 1.7 ms; 0.86, 2.8 ms |

**Late auctions** (over 10 ms), from 0.2 s after a server became slow, or from the moment of a pause or a kill. The figure in brackets is for the 2 s before. The ten servers had two shards each and
30,000 keys a second; the earlier release (2cf2ea0) and the new one ran side by side, at a load average over 100.

| one server gets | sixty servers, 3 s | ten servers, 4 s: before this change | ten servers: after |
|---|---|---|---|
| 20 ms of delay | 0.11% (0) | 80% (26) | 4.4% (13) |
| 2% loss | 0.02% (0.01) | 8.7% (13) | 3.5% (0) |
| a tenth of its CPU | 0.43% (0) | 16% (6.7) | 0.9% (1.7) |
| a cap of 4 Mbit/s | **16%** (0) | 40% (0.4) | **15%** (0.5) |
| a pause | **18%** (0) | 51% (16) | **15%** (3.4) |
| a kill | **8.7%** (0) | 21% (5.5) | **9.5%** (0.4) |

**The last three rows miss their goals, and the cause is not established.** In each of them, on sixty servers, the generator itself was sending late: by 54, 139 and 106 ms at p99. So they measure a stall of the
clients' threads or of the whole machine, at least in part. One cause was found: loading a map of 1,200 tablets takes a client 1.6 ms, and a client whose writes are stuck loads it every 20 ms.
`GIMBAL MAP` now takes the version that the client has, and sends nothing if that is current; the ten servers ran with this, and the sixty without. In a failover the version keeps changing,
so sending only the tablets that changed is the next thing to try.

## The balancer and moves

The balancer counts reads at owners, and now sees only the share of them that goes there. Those are also the reads that moving an owner takes elsewhere, so it was left as it is.
A move's choice of way already samples every member of the range. A shard whose reads were all run by other threads used to send no report, since it had timed no request, and now does.
