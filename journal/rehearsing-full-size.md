# Rehearsing the full size

**Problem.** A minute with 3 billion records costs 16 core-hours, so that run can leave nothing to be found out, and the tools had never handled more than a twentieth of it.
We built [one experiment](../docs/fleet.md), and rehearsed it on ten machines at the full density for each server.

The rehearsals had nine servers and a spare, of 8 cores and 32 GiB, with 281 M records: 23 GB on each. Eight machines of 4 cores ran 4,000 clients, at 190,000 keys a second.
The hosts stole up to 40% of some machines' CPU time, in spells of a minute or so. One stream carried 93 to 218 MB/s, and servers with no store had a p99 of 17 to 29 ms.
**Every figure is one run.**

## Choices in the experiment

| question | chosen | not chosen |
|---|---|---|
| Who loads? | Each server's machine writes its own servers' slots, so a record crosses the network twice. That took 121 and 142 s, and should not grow with the cluster. | The clients' machines: there are fewer of them, and a record would cross three times. |
| How are answers checked? | A table of the keys that a generator has written, which it reads back at the end. | 8 bytes for every key, as before: 24 GB in each generator. |
| How do machines keep in step? | They share a start time, and each sees in the coordinator's metrics when the event is over. | Fixed lengths: on such hosts nobody can foresee how long a move takes. A conductor that sends commands: one lost machine would stall the rest. |
| What is saturation? | All the clients aim at a few servers, with auctions shrunk in proportion: 496,000 and 559,000 keys a second for nine. | Saturating all of them, which would take about as many cores again. A request cost a client of two cores about 60 µs, tunnel included. |
| How are messages counted? | By the client's own sends: 20 for an auction from stock clients, and 5 to 6 from Gimbal's. | By the kernel's count of TCP segments, which gave 77 for stock clients. We believe that it included the tunnel's. |

## What broke

**A client that is polled seldom never connected to a name.** Generators with 500 clients in a thread failed to load the map. A look-up's answer is fresh for 500 ms, and a connection waited up to 50 ms for each new look-up.
A caller that came back less often found the answer stale every time, started another look-up, and waited again. The wait now counts from the first look-up. That did not cure the slowest machine,
where each of 500 clients still started a thread for each name, so the experiment gives its clients numeric addresses. None has failed to connect since.

**Three seconds of stolen CPU copied a whole server.** Twice in 13 minutes a server was found limping, with round trips of 14 and 17 ms against 2. It was well again within 4 s,
but by then every one of its tablets had a new member. The first time that took 109 s of copying, and left the server empty. Among a hundred machines it would have happened more than once a minute.

| option | |
|---|---|
| a higher limit for round trips, or a longer wait for every verdict | Not chosen: a server with little data is cheap to replace, and should be at once. |
| replace it, and recall it when it is well | Not chosen: being found well takes 15 s, and the copy would run until then. |
| **hand its ownership over at once, and replace it after a second of slowness for each gigabyte** | Chosen. A handover copies nothing and is undone by itself. |

In the next rehearsal six such verdicts in 21 minutes copied nothing. A server with 30 ms added to its link was found after 3.2 s, and replaced 24 s later. **The price is those 24 s, in which it delays the writes of its tablets.**

**A limping server was not recalled after a blip.** Links between servers twice fell silent for about a second, and 61 tablets changed members. Most got their members back, but none that had lost a server which was
also limping. A server that may keep its copies may now also get them back. A member that fails again within 5 s of a recall is still replaced for good.

## What the second rehearsal showed

| | |
|---|---|
| 20 GB to a new server | 183 s, at 0.69 of a stream, copy first. p99 over the steady one: 0.98 for stock clients and 1.18 for Gimbal's; 1.02 and 1.26 for the moving slots. The worst second was about 4, and that of the steady period 1.3 to 2.1. |
| two servers killed, one in mid-move | Every tablet served after 0.46 s. Three copies took 149 s, of which the last 40 were three tablets on one server. p99 meanwhile was 0.61 for stock clients, against a spoiled reference, and 1.92 for Gimbal's. |
| reading back | All 281,531,250 records were right, in 24 s, and the servers held exactly three times what they owned. |
| a drain of 20 GB | 196 s, with the silent links in it. p99 was 7 and 46 times the steady one, and 1.05 and 0.69 in the median second. Generators with 500 of Gimbal's clients in a thread fell 2 s behind while they reloaded the map. |
| a limping server of 25 GB | Not replaced in full after 200 s, since half of its copies went to the one empty server. |
| the coordinator | At most 0.16 cores. |

A third rehearsal had the balancer that goes by busy time. A minute after the region woke, the busiest shard was at 1.26 times the mean; it had been at 1.30 before, with the balancer off. 104 M overwrites left a record's
overhead at 29 bytes, which proved nothing: all the values had 200 bytes, so they were written in place. The experiment's values now have 180 to 220.

No answer was wrong, no request failed, and `gimbal check` passed in every phase that ran to its end. In the first rehearsal a target's shards often had windows of 4 to 50 KB beside one of 4 MB: the pacer took the jitter of
these hosts for a queue.
