# Why growing was not invisible

**Problem.** Growing from 5 to 10 servers under load had a p99 of 6.0 times steady, where a single move had about 1.3. Draining back had 0.95, with the same
bytes. We blamed five fillers that each paced for themselves against the same donors.

**What showed it.** The trace of [turns and slow requests](only-when-idle.md), with the generator's own lag beside it. All on a 32-core virtual machine,
5 M records, 100,000 requests a second, single runs unless it says otherwise.

| the episodes | the cause | |
|---|---|---|
| 10 to 20 ms long, with no long turn on any shard, but the generator 1 ms late. Each had some thirty map loads. Only when growing. | A client that first saw a server in the map opened all its connections to it at once: 31 `connect` calls, for each of 32 clients and 5 servers. The stall was the client's, and a bidder with a large pool would have had it too. | It opens one a millisecond (cb14ea4). |
| Hundreds of milliseconds in which sleeping shards woke 0.8 ms late, and now and then lost 4 ms to another thread. Only on servers that were filling. | The benchmark gave servers no spare core, so the pager shared the shard's. We believe that the 0.8 ms is one huge page's fault, which this kernel does not preempt. | Not cured. The benchmark now has a spare core, as the others do. Without one that drain had 3.1x, and with one 1.04x. |
| One of 59 ms, in which shards and the generator all stalled for milliseconds | Probably the host. It did not come back. | |

With the first cured, growing had 1.05x and 1.14x in its next two runs. **The fillers were not the cause** there: copy-first moves in donors' idle
time cost almost nothing, however many there were.

## How many copies at once

They do matter where the machines are small. Sixty servers of one core each, between machines, at 97,000 requests a second; each figure is one
drain of another server, taken in turns:

| copies that one shard takes part in at once | seconds | p99 over steady | growing on the quiet machine, at 100,000 and 200,000 |
|---|---|---|---|
| any number (before e7105df) | 5.6, 7.0 | 6.0, 3.5 | 1.05, 1.46 |
| **two** | 15, 14 | 2.9, 2.4 | 1.14, 1.15 |
| one | 31, 32 | 2.5, 2.1 | |

The 1.46 is from a steady p99 that was unusually low; it was 1.0 of its control. One at a time takes twice as long for little more, so the limit is two. A
shard with twice its share of the requests is exempt.

**None of them meets 1.5x.** While such a server filled, at 40 to 55 MB/s, its one core was idle 0 to 14% of the time instead of 25 to 50%, the host took 20 to 34% of
it, and the shard spent about half of its time waiting for the core. The pacer holds the *median* probe, and that did not move: 1.3 ms before and 1.2 to 1.4 during.
It sends one probe at a time, so a stall of 30 ms is only one late probe to it. Such a server now [rests between pulls](resting-between-pulls.md).

## A new owner's first report

`gimbal rebalance` ended by handing the same slots back and forth: 12834 to 13025 went from s10 to s9 and back in half a second. A new owner's first report has
the requests of only a part of its period, so whatever had just moved looked cool. The coordinator now takes only sizes from that report (e7105df).
