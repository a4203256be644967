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
