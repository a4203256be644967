# One client core, inside the simulator

**Problem.** The client, the proxy and the transfer tools decide whether a write is applied once, and none of them ran in the simulator. The tools had a second
client, with its own map, names, deadlines and retries. Nothing could show what 4,000 clients do together.

**Design.** The client asks an `Environment` for the time, for randomness and for streams of bytes. `net/` is the real one; `./dev lint` keeps clocks and sockets out of the rest.
The proxy's sessions had no I/O of their own, so they run in the simulator unchanged.

- *An outbox of bytes for each connection,* as a shard has, was the first plan. A stream interface is the same seam, but TLS, name look-ups and the kernel's count of
  retransmissions all stay behind it.
- *The tools are a third routing policy,* beside Gimbal's and the stock one. Their one rule of their own moved into the core: a write that *settles* is neither repeated nor
  ended while an unanswered attempt could still run. The courier now only paces and orders.
- *A remote is a server.* The remotes for single shards existed for servers that could not multiplex, and went with them.

**Tests.** `swarm-proxies*` send the checker's workload through real proxies. Six planted bugs switch off the client's safety rules, and a story catches each.
`crowd/` runs 4,000 real clients against 60 stand-in servers. Simulated shards take no time for a message, so they cannot be overloaded, and 240,000 real sessions would not fit in CI.
The stand-ins are ten times slower than real servers, so each client is quieter than a real bidder, and its savings and timers weigh more. That errs on the hard side.
[What the crowd found](one-budget-for-repeats.md#what-4000-clients-showed).

## Only the map's changes

Each server's map notes the version at which each tablet last changed, so no history is kept. Comparing the replies of two versions would have missed a tablet that changed and changed back
in between. The client asks with `CLIENT CAPA MAP-CHANGES`, because programs that parse `GIMBAL MAP known` expect the whole map.
In `crowd/failover`, 24 of 480 tablets change, and the reloads that follow average 2.2 KB.

## Reads in the client's zone

A copy in the client's zone ranks below quick and complete ones, and above the rest. In the crowd, at 60 servers in three zones:

| | reads that cross a zone | messages for an auction and its five writes |
|---|---|---|
| without a zone | 67% | 20.4 |
| with one | 0.02% | 22.2 |
| with one, while a server is silent | 1.7% | 23.3 |

So it costs about a tenth more messages. No auction was late while that server was silent.

## What it costs, and what is open

One client thread in a closed loop, against the same six servers on a busy machine, in thousands of keys a second: 466 and 425, against 429 and 468 just before this work, with the same profile.
But three other pairs read 592, 522 and 488, against 667, 615 and 603 for the client of 60206d1. That needs a quiet machine.

Whether the choice of copies is why this client's p99 rises 1.3 times in a move is not known. We tried reading from a filling owner too, copying first, and no hedges; all four runs were void by their shams.

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

A name is [dated](../docs/commands.md#versions) by the servers' time, so no attempt runs twice, however long it is delayed and whatever the client's clocks do.
Each attempt also has a deadline on its server's monotonic clock, at most 2 s after the request's timeout. That costs
a write one more round trip if its connection has been idle for 25 s.

A command with a `ONCE` of your own gets no second name. `ClusterTime()` gives a time for its `@born`. Without one it may be a repeat that is 60 s old already, so the client dates it so,
and gives it a timeout of at most 8 s.

### What it does for you

| when | it |
|---|---|
| always | keeps one connection to each server, which [reaches all its shards](one-connection-to-a-server.md#multiplexed-connections) and answers in any order, so a request that waits holds up no other |
| all is well | places the reads of one `Poll()` together, on few servers: about 15 for 40 keys among 60. A read alone goes to its owner |
| `Options::zone` is set | reads from the copy in that zone, or first from the server `home`, unless it is slow, missing or filling. These reads are linearizable too |
| a server is late, or has many reads in flight | gives it fewer reads, which also spreads a hot key over its three copies |
| a server's round trips or its silence pass twice the recent p99 (at least 1 ms), or its connection breaks | sends it no read that another copy can take, and moves those that it has elsewhere. It pings it about five times a second, and goes back to it gradually once several pings in a row are quick |
| the owner is filling | reads from a complete backup, which saves the priority pull, and tells servers so, which lets moves [pass ownership first](../docs/operations.md#moves); it reloads the map about twice a second until that ends |
| it writes to an owner that is filling | adds `SINCE`, so that the owner need not pull the `ONCE` record |
| a read gets `MOVED` | asks one of the old backups, and reloads the map |
| a server keeps redirecting to the address that was dialled | connects again, since the name must have led to another server |
| a read is later than the recent p99 (held between 0.2 and 3 ms) | sends it to another member too, unless that one or a quarter of those asked are as late, for at most `hedge_share` (5%) of reads |
| a server has a queue, and two or more reads are unanswered | holds further requests until it answers, and sends them in one packet (`gather`); for at most four times its usual queueing time, or 100 ms |
| packets queue, and a server has not answered an earlier write | holds further writes in the same way, unless a read goes with them |
| equal `SharedRead`s wait for one packet | fetches once for them all |
| `carries_many` is set | puts its writes on [tracks](a-floor-under-forgotten-outcomes.md#named-writes), so that servers keep few outcomes |
| a request or its reply is large, and `large_apart` is set | uses a second connection to that server, so that short requests do not wait behind it |
| servers have host names, and `looks_up_ahead` is set | asks for the map every 1 to 1.5 s, and looks a new server's name up before the server has slots. Set it unless the program forks |
| 4 MiB are unsent behind a request that has been given up | sends that connection nothing more until they have left |
| a server's machine has ignored three repeats of a packet, which takes about 1.5 s, or a dial for 1 s | drops that connection and dials again, instead of sitting out TCP's doubling waits. It does so for ten connections a second at most until a dial is answered quickly, and for none while dials queue, since new ones would only lengthen that queue |
| a write's connection breaks, or it gets `UNCERTAIN` | sends it again with the same `ONCE` name |
| a slot refuses the date of a write's only attempt | sends it again with the date that the slot offers |
| it sends a request, and has not read that server's clock for 100 ms | first says what that clock should show, so that [a server whose clock stood still](the-median-clock.md#clocks) gives no stale read |
| a write gets `OOM`, perhaps only because a full server has no room for its `ONCE` record | sends it without a name, and never again after an attempt that may have been applied: the outcome is then `kUncertain` |
| a write times out unanswered, or a read does at a server that has been silent for 20 ms | reloads the map |
| a write is unanswered for twice as long as recent ones took (4 to 200 ms) | reloads the map, and sends it to the new owner if there is one |
| it reloads the map | fetches only the tablets that have changed, and about 1 MB a second at most |
| its last load of the map was over about 40 KB or was put off, and an owner's connection breaks or it is silent for 200 ms | sends its writes to a backup, which holds them until it can serve or redirect them |
| the map names no live member for a slot | asks any server, so that `CLUSTERDOWN` shows in `error` |
| `TRYAGAIN <ms>` | waits at least that long, with jitter; a read first tries one other member |

**It adds little to an overload.** Second attempts, retries, pings and requests for the map share [one budget](one-budget-for-repeats.md) of
5% of the timely answers (or `hedge_share`, if that is more). It runs dry when a tenth of the reads queue for over 5 ms. The client then retries and reloads the map
at most ten times a second, and moves a read only from a server that has been silent for 200 ms. Until then, reads leave a silent server after 3 ms at no cost, if no other is late.
Once three servers of a zone are silent so, and none there answers, all reads avoid that zone until it does, or for 1 s at a time.

**It keeps to its cluster**, which its first map names:

- Each connection begins with `GIMBAL CLUSTER`, so a server of another cluster runs nothing that it is sent. Nor does a server of a clone, once the client has had a map that is later than the clone.
  Any other program that does not answer with the cluster's tag is not believed, and is sent no write to a key.
- It asks only the servers of its latest map for the next one, and its seeds when those do not answer. It never dials a server that has left.
- Only a seed can lead it to another cluster or to an older map, and only after its own servers have neither given a current map nor put it off for 1 s in which the client was polled.
  That is counted in `Counters::cluster_changes`, and the proxy logs it. `gimbal backup`, `restore`, `import` and `flush` never leave the cluster that they began with.

With `policy = Policy::kStock` it does none of this, and behaves as stock clients do against any Redis Cluster: `CLUSTER SLOTS`,
plain `GET` and `SET` to the owner, `MOVED` followed at once with that slot patched and one reload in flight, `ASK`, and retries
after 10 to 100 ms. That is how [`gimbal bench`](../docs/benchmarks.md#running-the-benchmarks) measures what other clients would see.

### Limits

- It does not work with servers of 0.1.0.
- If the owner fails, the backups [settle its writes in flight](reads-outlast-a-silent-member.md#reads-that-wait-too-long) only where clients were reading from both. Elsewhere a read of such a key waits for the failover ([J74](../docs/known-issues.md#the-2-s-and-reads-beside-a-fault)).
- With `zone`, each zone's servers carry its own clients' reads, so spread the clients evenly.
- A slow server slows the writes of all its tablets, since a write needs all three copies.
- It connects to every server that holds a tablet, and keeps a few hundred bytes for each that it has ever heard of.
