# Why auctions were late

**Problem.** Six minutes after two incidents of 15 s, an operator found nothing in the dashboard, the events or the alerts. In one a job reread a hash of 50,000 fields; in the other a server stood still for 40 ms in every 200.
The chart kept five minutes, for the whole cluster. The alert on p99 needed five minutes of trouble. `SLOWLOG` had no entry for the stalls, since a read that is answered as soon as it is read was never timed by itself.

Shards already sent every coordinator their histograms, with the wait in the socket, four times a second. So `Lateness` only keeps them, by server and minute. It is outside `src/coordinator`, because it decides nothing.

| question | chosen | not chosen |
|---|---|---|
| Which requests count? | Reads. | With writes, a slow backup makes its tablets' owners look slow, and is itself not named. |
| Who is to blame? | The costliest request that the server ran in the spell. | The slow log's longest entry. Now that it has the wait in the socket, that is usually a victim. |
| How many events? | One for the cluster in each spell, naming three servers. | One for each server: an overload of 60 would push the decisions out of a log of 1,024 in minutes. |
| What does the slow log take? | The first request of a late input, once a millisecond for each shard at most. | Every one: in an overload all shards would queue for its lock. |
| Where is it kept? | In each coordinator's memory. | In etcd, which [must stay small](keeping-etcd-small.md). Prometheus is the place for more. |

`tests/watching/test_lateness.py` plays both incidents, and reads the page in a browser.

**What it does not see.** Time in the network, unless a gateway gives a read up. A costly request is reported by the server that has its connection, which is not the one that ran it if the read was relayed. Behind a gateway, the client that is named is that gateway.

## The rules in 0.4.0

### Late reads and spells

*Late reads* has a row for each server, with its last six hours by the minute. A read is late if it spent over 10 ms in the server, its wait in the socket included, or if that server's gateway gave up on it.
Every coordinator keeps this in memory, so it outlasts a takeover but not a restart of them all.

When five or more of a shard's reads in a quarter of a second are late, and those are 0.1% of them, a *spell* begins. Three seconds after its end, or each minute while it lasts, an event names the servers, and the costliest request that each ran:

```
latency: for 15 s, 1500 reads were over 10 ms in a server: 1500 at s2, with a p99 of 47 ms, while it ran `hgetall big` for 10.0.0.5:1234 (job). Gateways gave up on 30
```

That server's `SLOWLOG GET` has some of the requests that waited. If the client that is named is a gateway, its own `SLOWLOG GET` names the real one. Time that is lost in the network shows only as reads that gateways gave up, so give them [a deadline](../docs/clients.md#options).
The coordinators know nothing of proxies; list those in `prometheus.yml`.
