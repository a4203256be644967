# The client reads around trouble

The spare connections and the sketch of hot keys described here have since been [replaced](choosing-among-copies.md).

**Problem.** An auction waits for the slowest of 40 reads and has 10 ms. A failover takes about 400 ms, and a read at a filling
owner takes a second hop. No server can hide either; a client can, since every member gives linearizable reads.

**One router, two policies.** The benchmark must compare our client with stock ones, and Gimbal with Redis, without comparing two
implementations. So connections, retries and the map are shared, and `RoutingPolicy` holds only the decisions. The library has its
own small event loop instead of the servers', so that users link none of our dependencies.

**Choices that were reasoned, not measured against an alternative:**
- The hedging delay is a running estimate of p99 that takes one multiplication an answer. A histogram would need ageing.
- Hedges draw on a budget of 5% of reads, or an overload would double itself. Leaving a silent server is exempt: a paused one
  strands a fifth of all reads at once, and resending them adds nothing to the total.
- On `MOVED`, a read goes to an old backup and not where it was told: the new owner is the one member that lacks the data.
- Hot keys are found by a majority vote in each of 256 cells, which forgets without a timer.

**What was wrong at first** (666df10). A shard counted as silent while it owed any read. But a read of a key whose write is stuck
at a dead owner is held by every member until the failover, and replies come in order. Hedging carried that one read to both
healthy backups, blocked the only connection to each, and the client then took all three for dead. The standard benchmark hid
this, having some 18 connections to each shard for each client; the library's default is one.

Since 8a780d7 a silent shard is pinged on another connection, up to four spare ones, and new reads take the connection that has
waited least. Auctions over 10 ms in the 5 s after a fault, with one connection, five one-thread servers of 200 MB, uniform keys;
two runs of each, old and new side by side, unpinned, on 32 cores with a load average of 25 to 50:

| | before | with the probe |
|---|---|---|
| server killed | 1.83%, 2.15% | 0.24%, 0.73% |
| server paused | 3.16%, 3.48% | 2.29%, 5.17% |

The pause shows no gain there. One more paused run gave 0.88%, and its timeline put over 40% of the late auctions in moments when
the generator itself was sending 4 to 8 ms late, seconds after the failover. With 50 connections for each client it was 0.19%.
These need repeating on a quiet machine. In both runs most of the rest came 275 to 425 ms after the pause, presumably while the
successor has taken over but cannot yet commit; why more reads wait then than before is not established.

**The cause, found later, was in the server.** From the install (about 300 ms) until the start (420 ms, when the silent member's
promises run out), an owner made a read wait for *any* pending entry of its key. That took in the writes that it had ordered itself
during the outage, which it had been reading past a moment before, and the backlog that clients sent to a new owner. Only entries
that another owner ordered need the wait. A slot now knows whether it has any (`Copy::sole_owner`), and the stories
`reads-pass-writes-while-*` hold it to that. The Spin model still has the stricter rule.

One run of each afterwards (five one-thread servers of 100 MB, 38,000 keys a second, unpinned, load average 76): after a pause, 0 of
4,313 auctions were late; after a kill 1.13%, against 4.63% just before it. Three earlier paused runs, at twice the share of saturation and during a
build, gave 12 to 35%, and 12 to 21% without the change; in the one that we read, the generator itself was sending 100 ms late. So
the gain is shown in the simulator, and not yet on a quiet machine.
