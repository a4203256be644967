# One failure detector, which also sees limping

## Silence

**Problem.** The rules of [sitting out silences](sitting-out-silences.md) had grown one incident at a time. They were spread over three classes that called each other, had three
separate tests for congestion, and changed at 16 servers in three places. Nobody could say what a given silence would get without running a cluster.

**Choice.** One class gathers evidence, and pure functions (`watch/verdict`) turn it into one of four states of the network, and then into verdicts. A table tests each timeout to the millisecond.

| was | is |
|---|---|
| three silent servers; and, separately, three silent links with no end in common | one count: the fewest faulty servers that explain the complaints. Over two is a disruption. |
| ten servers silent at once get 3 s; ten that come back at different times are congestion | one count: long silences that began or ended in the last 2.5 s. A lost zone stops counting after that, and congestion does not. |
| links get 0.7 s more above 16 servers | 50 ms more for each server beyond 16, up to 0.7 s |
| above 16 servers, congestion lengthens every timeout for 2 s afterwards | at any size, only the silences that were part of it |

In `swarm` seeds 1 to 1,500 the outages' median, 90th and 99th percentiles are 420, 630 and 770 ms. We first let the links' grace rise from 8 servers. Two stories with ten servers then stalled for 540 and 770 ms, over their
limits, so it rises from 16.

**What we gave up.** When ten or more servers come back together from a cut in which they were not declared down, the network now counts as congested for 2.5 s. And two silent machines together with one silent link now get 1.3 s, not 0.7.
**The runs with 60 and 1,000 real servers were not repeated.**

A silent machine or zone has since come to [count as one fault](bugs/bug-lost-machines-passed-for-congestion.md).

## Limping

**Problem.** A write needs all three members, so a server with 20 ms of delay slows every write that it backs up. It answers its pings, so it kept its tablets for ever.

**The evidence** had to tell such a server from one that only has more to do.

| candidate | |
|---|---|
| the latency of writes | Not chosen: there is none when a server is idle, so it could never be found well again. |
| the kernel's round-trip time | Not chosen: it includes delayed acknowledgements, and does not see a stolen CPU. |
| **the mean round trip of pings** | Sees delay, queues and stolen CPU. The mean is used because a server that runs in bursts answers some pings quickly. |
| **TCP's retransmissions**, less those that proved needless | Needed as well: with 2% loss under load, pings took 0.4 ms, the same as everyone's, because the next packet reveals each loss. Yet clients' requests took up to 1 s. |

A server's figure is the lower median of its links, since its peers each have only one bad link. An overloaded shard answers late too, and by its own clock so does one that is stopped in mid-turn. They differ in CPU time,
so a shard is excused only if it both had a backlog and ran. A backlog first meant 5 ms without an idle turn. But under auctions a shard is never idle at half of its peak, so nobody in a busy cluster would have been judged; now it means that input waits for 4 ms. A server whose link is flooded with a hot range's writes is excused by its bytes.

**How long to wait.** Hosts steal a CPU for a second or two, and an ejection copies all that a server holds. So we spend most of the 5 s that we allow ourselves: six slow half-seconds of seven. **That misses our aim of 2 s.**
Giving up ownership earlier, as a first step, would be cheap, but writes would be no faster, so it is done in the same change of members as the replacement.

**Coming back.** A link or a CPU that is capped looks well once the server is empty, and no probe short of real load can tell. Each relapse therefore keeps it out four times as long.

**Measured** by `tests/faults/test_limping.py`, on a busy machine: five servers, 3,000 checked requests a second.

| harm | what the coordinator saw | until no tablet has it and all serve |
|---|---|---|
| stopped for 90 ms in every 100 | 32 and 38 ms, against 0.2 to 0.5 | 3.3 and 3.4 s |
| 2% of its packets lost, outwards | 0.8 and 0.9% on its links | 3.1, 3.2 and 4.6 s |
| a link of 7 Mbit/s, kept full | 19.5 ms | 3.2 and 3.7 s |
| a link of 10 Mbit/s, kept full | 9.7 ms, barely over the limit | 4.4 s |

That machine's kernel cannot add delay to a link, so 20 ms of delay is tested only in the simulator, where the limit is 5 s. The simulator has no TCP, so loss is tested only on real processes.

**Noise.** Six servers ran for ten minutes under load, on a machine with more work than cores, with 0.1% of all packets lost. In 101 spells one server or another lost half of its CPU for 5 s, a quarter for 8 s,
nine tenths for 1.5 s, or all of it for 200 ms. None was found limping. Once one was silent for 300 ms and declared down; 0.8 s later the layout was as before. That was with the first meaning of a backlog. We have not run a whole hour, nor on a real network.

**Under heavy load**, once each, on five servers of one shard: a hot range that saturated its owner for 10 s, at a million requests a second and a p99 of 72 ms, had nobody found limping. At 400,000 a second
spread evenly, a server with a tenth of its CPU was found after 3.0 s.

**Limits.** A link of 0.5 to 2 Mbit/s under that load fell silent within 2 to 3.5 s, and the server was removed for broken links before it could be found limping. A server is not judged while it fills, however long that takes. One
shard that is slow among several counts for only its share of the mean. Two slow servers among fewer than eight count as many, and both stay.
