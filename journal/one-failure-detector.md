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

## The rules in 0.4.0

### When a server fails

| what is seen | what is done |
|---|---|
| peers call it silent, and it has not reported for 300 ms | it is down; each of its tablets gets a new member at once |
| the same holds of one of its shards, while another still reports | that thread has most likely lost its core, and gets 0.4 s more |
| its process has ended, another has just ended too, and the map has over 2,048 tablets | it gets up to 0.3 s more, so that one round of proposals replaces both |
| only the coordinator cannot hear it | it keeps its tablets and gets no new ones; it is replaced only in a tablet that cannot settle without its report |
| the coordinator hears neither of two servers, and a third reports that their pings call each other silent | one of the two is down |
| it reports, but the coordinator cannot connect to its `--host` | it is [`unreachable`](#an-unreachable-server) |
| two servers with different names announce one host and port, or hosts that resolve to one address | those of them that have no tablets are `unreachable` too |
| one server calls another silent, and both report | the link is broken; the end with more broken links leaves the tablets that have both, unless that would [cost a machine](keeping-the-third-machine.md#machines) |
| a new process reports under its name | the old one is down once it has not reported for 300 ms; while both report, the old one keeps the name. If the other has a copy of slots that are unavailable, it is admitted as `NAME@HOST:PORT` and drained |
| two complete copies are left, and the removed member has not ended, or has crashed with a working disk | its replacement takes every new write, but copies the older data only after 3 s |
| a removed member is up, and so is every other holder of the tablet | its replacement is a [stand-in](stand-ins.md#when-a-server-comes-back), and copies nothing |
| a filling member has lacked memory for 1 s | its copy [goes elsewhere, or is split](reserving-room-for-copies.md#a-copy-that-lacks-memory) |
| a filling member has asked for data for 10 s, and got none | its copy goes to another server, unless only an operator's move waits for it; each further try lasts 10 s longer. For a minute the status names the server, and it is chosen last |
| a proposal has not started after 3 s | it is proposed again under another owner; the wait doubles each time |
| all the members of a tablet are down | it is `unavailable` until one returns, or `gimbal accept-loss` |
| fewer than three servers are live | every tablet is `unavailable` until there are three |

### An unreachable server

A server is `unreachable` if the coordinator cannot connect to it, though it can to three others, and to over two thirds of those that have tablets. So is one that has tablets, if the only two others are reached.
It passes its tablets' ownership to their backups after 3 s, and gets no new tablets, unless a repair has no other choice.
If its peers reach it and its machine is the third, it is a backup of the tablets whose copies would otherwise share a machine.
If its host is new to the cluster and has never been reached, it also loses the copies that it got before that was known. `gimbal init` waits for this check.

### How long a silence is given

The times above are those on a steady network. Silence is given longer when there is reason to blame the network, but a process that
has ended is never waited for: its kernel closes its connections, which no network does. `watch/failure_detector` gathers the evidence,
and `watch/verdict` has all the rules, as pure functions. The network is in one of four states:

| state | when | a silent server gets | a silent link gets |
|---|---|---|---|
| steady | otherwise | | 50 ms more for each server beyond 16, up to 0.7 s |
| unsteady | in the last ten minutes a running server's messages were held up for 0.15 to 1.3 s, or a server stalled for 0.3 to 0.7 s within ten minutes of another such stall; or three servers are late at once | 0.4 s more | 0.3 s more |
| disrupted | it would take three faulty servers to explain what peers complain of | 1 s more | 5 s |
| congested | ten servers have begun or ended a silence of 0.6 s within 2.5 s; or ten are unheard, and they are at least half. Servers that hold nothing, or whose processes have ended, are not counted as unheard, and a confined silence begins no congestion | until it is over, or 30 s | the same |

The waits do not add up: the longest applies. A silence keeps a disruption's wait after the others have ended, since connections recover one by one.

A silence is *confined* if it takes at most two servers; or the servers of at most two machines, while another machine is heard; or those of one zone and one more machine, while
at least as many are heard, some of them in another zone. A confined silence gets at most the 0.4 s, in every state. So **what two crashes can explain is acted on within 0.7 s, in a cluster of any size**,
or within 1 s if they take half of the servers.

Silent links are confined too if each has an end in those places, unless they join every two of three or more machines. They get the 5 s only if they are not.
A server that is silent in a wider crowd is waited for, and in congestion until 1 s after the silence has become confined. That can break the promise of 2 s ([F1](../docs/known-issues.md#the-2-s-and-reads-beside-a-fault)).

Events of the kind `network` say when messages were held up, and when
there is congestion. `--grace-ms` on every coordinator adds a wait whatever has been seen, for machines
that stall. See the journal on [the waits](sitting-out-silences.md) and [the states](one-failure-detector.md).

### When a server limps

A server that answers, but slowly, delays every write that it backs up. So four times a second each shard reports the round trips of its pings, and
what TCP has lost, for each peer. A shard with no tablets pings three servers for this purpose. Twice a second the coordinator takes the median of each server's links, so that one bad link blames nobody.

| verdict | when |
|---|---|
| slow | its mean round trip is over three times the typical server's plus 8 ms; or its loss, over 1.5 s, is over three times the others' plus 0.4%; or its machine's host takes 40% of its CPU time, and twice the typical share, while its round trip is 1.5 times the typical and it sends under three quarters of the typical bytes |
| not judged | one of its shards has a CPU and yet keeps its input waiting for 4 ms, a quarter of the time; it is filling; or it carries three times the typical traffic plus 10 MB/s |
| limping | it was slow in six of the last seven periods, which takes 3 to 3.5 s; it was not [busy](slowness-is-a-lack-of-capacity.md#when-links-are-full) in the last two; and no more than a quarter of the servers, or one, are slow |
| well again | it has not been slow for 15 s, by a stricter standard. If it limps again within a minute or so it is out for at least 1 minute, then 4, 16 and 64 |

A limping server passes its ownership on, then leaves the log of each of its tablets, and [comes back](stand-ins.md#when-a-server-comes-back) when it is well. Where no other server has room, or copies would then share a machine, it stays a
backup and only gives up its ownership. Moves that would make it a member are refused, the balancer passes it over, and a repair takes it last.
Its `state` stays `up`; `limping` is in `gimbal status`, the events, the metrics and the dashboard.

Not detected: a server that limps while it is not judged, or is busy with work that its backups cannot take; and trouble that only clients' connections have. A link that carries little and yet
leaves pings unanswered for 200 ms is treated as broken instead.

### A server's fitness

Every planner asks `Context::FitnessOf`, which gives a server's *contact* (steady, shaky, cut off or silent) and its *pace* (brisk, slow, full or limping).

| it may | if it is up, heard and reachable, and |
|---|---|
| join a tablet that serves without it | no peer calls it silent |
| have its seats back | it is also brisk |
| then have its ownership back | it may join, is not full or limping, and its zone loses no packets |
| be seated only for the sake of a zone | all of that holds, it has had no broken link for 10 s, and has not lately failed to get data |
