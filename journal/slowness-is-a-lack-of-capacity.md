# Slowness is first a lack of capacity

**Problem.** Eighteen servers on links of 40 Mbit/s got three times their load for 15 s. At aa31933d that changed members 931 to 1,147 times, and requests still failed 98 s later.
With the links 68% full, one crash did the same: its heirs were found limping, then theirs. Each remedy made the traffic that called for the next. [Two patches to the detector](bugs/bug-an-overload-got-sound-members-replaced.md) had failed.

**Choice.** `watch/paces` asks whether a slow server is slow for what it carries. [The rules](#when-links-are-full) are below.
The one new measurement is what a server's process sends, to clients and peers alike. The bytes between peers, which it already had, miss the replies and the copies that fill a link.

## What a full link looks like

We printed every server's figures for each half second of those two scenes.

| | round trip | packets lost | sent, against the typical server |
|---|---|---|---|
| a crashed server's heirs and donors | 10 to 40 ms | none | 1.2 to 1.4 |
| everyone, in the first 5 s of the surge | 80 to 130 ms | none | 0.3 to 2, and different in each period |
| everyone, later | 200 ms or more | up to 25% | the same |

So loss comes late and is no use, and the queue of one full link is far shorter than a timeout. What falls silent is a single connection, whose pings wait behind its own backlog.

## The options

| for | option | verdict |
|---|---|---|
| the surge | Count it as the detector's *congestion* | Not built. Any silence in a crowd then gets 30 s, and so does a server that is cut from its peers. |
| | Excuse links while they answer 100 ms late | The surge changed almost no member, but the excuse ended while backlogs were draining: 217 changes, and no recovery. |
| | **Excuse them from 50 ms over the usual, until 8 s after, while both ends answer somebody** | Chosen: no change, and normal 12 s after the surge. That was before [links had a budget](a-budget-for-a-full-link.md). |
| an unheard server | Any peer's late answer vouches for it | A crash in an overload took over 1 s to act on, since answers outlive their sender. It now counts only once reports have been held up too. |
| the crash | Busy means 1.15 times the typical bytes | Right at 68%. In a model at 90% a full link carries only 1.05 times as much, and its server was ejected. So it is 0.9: under real traffic every slow server gives up ownership first. |
| | Hand over whole tablets until it sends 0.75 of the typical | Worse than nothing. One heir got 1.8 times its share in the model; real processes failed 15,506 requests and ejected one server. |
| | **The balancer first, and then 8% of its work to each heir** | Chosen: no verdict and no failed request, in one run. |
| the budget | The same quarter of the servers for handovers as for ejections | With three shards a server, six donors of 17 were full, and nothing relieved them for 15 s. Handovers now have half. |

**Wrong guess: that the median of its links clears a server.** One whose peers are mostly full is slow and idle, which is just what limping looks like. Links to busy peers are now left out of its figure.

Lateness is weighed by place, as the second patch had taught: one slow zone makes two thirds of the links late, and must still be replaced. And it is measured from the usual round trip, so that a wide network is not full for ever.

## Figures

Real processes with one shard a server, on a quiet machine of 32 cores, one run each.

| | aa31933d | cc13b82a |
|---|---|---|
| the surge | not normal in 98 s | no change of members, and no failed request afterwards |
| the crash | 99,015 to 820,634 requests failed | none did, and nobody was found limping; late auctions went from 7.9% to 19.9% |
| 16 callers ask for the status of 340 servers | 7 and 9 takeovers | none; failovers took 0.7 to 0.8 s |

With three shards a server, on a busy machine, the crash ejected nobody, but 15,298 requests failed.

## The first second of a surge

`test_full_links.py` failed 14 runs of 64. A surge silences some connections at once, and such a link was called broken 0.7 s later. "Full" waited for the end of a period of 0.5 s, and sometimes came 20 to 400 ms too late.
The reports showed that the servers had said that they held their clients back 0.3 to 0.6 s before the verdict. That now counts when it arrives.

## What it costs

- While all links are full, a cut of a single link is acted on after 30 s, and at one full server after 5 s. A server that hangs there has its verdict up to 1.3 s after its last answer, instead of 0.7 s.
- A limping server under heavy traffic is out about 1 s later, and its layout is restored only by the balancer.
- A machine so crowded that all pings are 50 ms late counts as full, and nobody on it is found limping.
- A move whose backup limps copies that tablet to the stand-in.

## One fitness

Planners combined the detector's predicates in a dozen ways. They now ask `Context::FitnessOf`.

It has two scales, contact and pace. One scale was tried on paper. A recall must refuse a slow server and take a shaky one, while a repair must prefer the slow one, and a server that is both would have shown only as the worse.

**Deleted:** `IsLimping`, `IsAnyLimping`, `AnswersSlowly`, `IsShaky`, `IsUnreachable` and `IsAccusedWithoutCause` of the detector; `Absentees::IsFit`; the placement's own rank for a server that got no data; the search for links that are in use, since a limper now always passes its ownership on first; and four of the calls in `Term::Decide`, which `Repair::Review` now makes.

**That did not make the coordinator smaller.** Predicates are one line each, and the rules above took more: it grew by about 460 lines. The lines are in the choosers of members for faults, stragglers, leavers, limpers, absentees and third machines, and those are still six.

## Stand-ins and the balancer

On 60 machines whose hosts took up to two thirds of their CPUs, limpers' stand-ins came from all over their zones, which multiplied the links. A stand-in is now the server that needs the fewest new ones.
The balancer chased what those servers managed to serve, so it gives a slow one nothing, and waits 15 s while all are full. The stand-ins have not been measured on many machines.

**That did not calm the balancer.** In a later run on 60 such machines it took 2,855 steps in four minutes, and copied 4.8 GB during an overload, in which no server was replaced. [The causes](a-balancer-that-rests.md) were elsewhere.

## A full server that limps

Holding its clients back for its link gave any slow server 8 s more, so the promise of 5 s had to leave full servers out. Those 8 s now take quick pings, and a link that has lately carried as much as the others.
Before that change, one of nine real servers under traffic was out after 3.4 s when capped at 10 Mbit/s, 3.7 s at 14, and 3.8 s when it lost 4% of its packets; one run each. The gap was only for one that also sent as much as the others, which `capacity_test.cc` now has.

## What was deleted later, and why that is not enough

| deleted | lines |
|---|---|
| A struct and a copying function for each untagged format. They are read straight into today's types; old and new agreed on 150,000 random values. | 148 |
| The rates that a rebalance froze. [The band for wavering rates](a-balancer-that-rests.md) ends one too. | 41 |
| Three searches for a copy to pass on, for drains, parting and room to serve. There is one. | 33 |

New rules took more: the coordinator has about 20,100 lines, against 18,145 in 0.3.0. A search for names that nothing uses found none.
The six choosers of members already share `Placement::Complete` and `KeptWithout`. What differs is each one's conditions, for hubs, full memory and leavers. One ranking of memberships would have to carry those too, and was not tried.

## Operations amid noise

In the simulator `noise` passed six seeds of six among 200 servers. Among 1,000, in one run:

| s | a move | five drains | twenty restarts | a hot server | growth by half |
|---|---|---|---|---|---|
| at rest | 8.00 | 1.31 | 28.05 | 7.85 | 15.30 |
| while one more server limps every 4 s | 8.10 | 1.51 | 28.06 | 8.05 | 14.20 |

Real processes had only four CPUs that other work wanted too, on a machine with a load of 50 to 130. So their times say little.

| scene | held |
|---|---|
| a backup pauses in a move | 3 runs of 3 |
| five restarts among 60, amid limps | 3 of 3 |
| a crash on links that are 68% full | 2 of 2, with nobody found limping. In one, 3,195 requests failed. |
| three times the load on links | 2 of 3, with no change of members in any. In one of those two, and in the third, nearly all auctions were late afterwards. |
| a hot server and growth by half among 60, amid limps | **1 of 4** within 45 s. In the others the CPUs were at most 3% idle during the growth, and the new third got 14 to 26% of the data. |

Two of those last runs also failed the final reading of all keys, which counts no answer as a wrong one. One kept its logs: no answer under traffic was wrong, and the five failures that it lists, of 1,256, are a server that did not answer. The other was not traced.
Starved CPUs count as full links, and a new server that is only partly filled may then be left waiting; whether that slowed the growth is not known.
On a quiet machine [all six scenes held in every run](faults-on-the-last-paths-of-0-4-0.md#the-six-cliffs), the status of 340 servers among them. Not run: 200 real processes, and five times the capacity of the CPUs.

## Not built

- A spare member of the log whose acknowledgement can stand in.
- One link that stays 0.5 s late is still called broken: `known/a-link-that-fills-up-again-changes-no-member`.

## The rules in 0.4.0

### When links are full

Replacing a server whose link is full would only fill another. So `watch/paces` first takes slowness for a lack of capacity.

| verdict | when |
|---|---|
| busy | it sends over 0.9 of the typical server's bytes plus 250 KB/s, and no server sends 1.5 times as much without being slow |
| full | in the last 8 s it was both slow and busy, or held its clients back for its link |
| all are full | over a quarter of the links answer 50 ms later than is usual, and two faults do not explain them. Under heavy traffic half a second of that is enough, and otherwise 1.5 s. It ends 8 s later than the queues |

| a full server | what is done |
|---|---|
| has more than its share of the work | the balancer relieves it before any other goal, by handovers |
| stays slow and busy for 3 s | it hands a quarter or more of its work to its backups, a little to each, with the balancer on or off. If it is still slow 1 s later, it is limping; one whose pings are quick again gets 8 s to stop holding its clients back |
| stays slow or full for 3 s, and is not busy | it is limping |
| has a silent link | the link is broken once it has carried nothing for 5 s, or for 30 s if all are full |
| is unheard, while reports have lately been held up | it gets 5 s more |
| has answered no peer for 1 s | nothing is excused, so one that has died, hangs or is cut off is replaced in time |
| is an absentee | it is neither recalled nor given up |

The balancer makes no copy to or from a full server, except to fill one that holds under 0.8 of its share. It gives a slow or full one no ownership either.
While all are full, none is found limping, and the balancer acts only on what has been uneven for 15 s.

Handovers and ejections for slowness share one budget: the number of slow servers up to which they are made. It starts at a quarter of the cluster, and at half for handovers. It is halved, down to one, whenever another server becomes full
within 10 s of such a change, and doubles again every 15 s.
