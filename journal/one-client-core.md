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
