# Slots are placed on servers, and then dealt to shards

**Problem.** Slots were placed on shards, and neighbouring tablets had different owners. Sixty servers of eight threads began with 1,920 ranges and had 3,904 after a day of
shifting load, which is 1 MB of `CLUSTER SLOTS`. Among 1,000 such servers the caps on tablets left 37% of the threads with nothing, and the turn after the loss of a zone took 678 ms.
Without zones, ten neighbouring machines held every copy of 20 tablets.

All figures here are from the coordinator's model: the real coordinator, among servers that only pretend and that copy in no time. Each is one run.
`src/coordinator/tests/scale_test.cc` repeats the week and the thousand servers. The table of rounds is from an earlier form of that test, which was not kept.

## How many ranges for a server

Servers stand in three rows, by zone and then by address. A *team* has one server from each row; each owns a range, and the other two back it up. The rows are then turned against
each other, and the next round of teams is formed. A shard serves in one round, so it has two peers. One round gives every primary one set of replicas, as stock libraries like.
More rounds spread a crash. This is one crash among 60 x 8, with 33 GB a server and one write for eight reads:

| rounds | ranges | busiest server afterwards | from 70% of capacity | donors; the most from one | that in 30 s | fillers; the most to one |
|---|---|---|---|---|---|---|
| 1 | 60 | 1.32 | 92% | 2; 16.4 GB | 547 MB/s | 6; 5.5 GB |
| 2 | 120 | 1.15 | 81% | 4; 8.2 GB | 273 MB/s | 8; 5.4 GB |
| **3** | **180** | **1.11** | **78%** | **6; 6.1 GB** | **203 MB/s** | **11; 4.1 GB** |
| 4 | 240 | 1.07 | 75% | 8; 4.1 GB | 137 MB/s | 14; 4.1 GB |

With one round the two busiest servers would also be the only donors, and any repair or move would end the single set of replicas anyway. Four rounds leave nothing of the 250 ranges that fit in 64 KB.
So there are three, or four up to 48 servers. The price is that a primary's advertised replicas hold only about three eighths of its slots, and relay reads of the rest.
A cluster of at most 64 tablets keeps the earlier layout, since its map is small anyway and a hot range is then spread from the start.

A repair gives a tablet to the server that took the one before, until that server has 1.15 of the mean, and cuts each lost range once between its two backups. The crash above added two ranges.

## One search with one cost

The balancer had three searches, for memory, for requests and for gathering, with rules that kept each from undoing the others. Now there is one cost: unevenness of work and of data, the square of each
server's peers, and the number of ranges. A step takes either end of a range, or all of it, to a backup, a neighbour's servers, a team that exists, or a team with one new member. It must lower the cost by more than its price.

- **A range's cost rises with the square of the map's growth.** So a hot region can take 30 more ranges at once, and they are given back when it has cooled. Moving a border between two ranges costs none.
- **Unevenness costs by its square only near the share, and in proportion beyond.** With squares alone, a server at 20 times its share would give half to one taker, which would pass half of that on.

The same search then runs among the shards of each server. That needed a copy to move between two shards of one server, which had been forbidden. The protocol needed no change, since the old shard is a donor like any other.
Two things around it did: a shard could call its own server silent, and after a shutdown only one of a server's two donors got its heir. The stories `a-dealt-copy…` crash, pause and restart servers in such a move.

## A week

Each hour a region of 400 to 3,200 slots gets half of all requests. Each day one server crashes, one is drained, and six join and leave again.
At the end of each of 168 hours there were at most 220 ranges, which is about 56 KB, and 1,891 tablets. The busiest shard had at most 1.26 of the mean work, and the fullest server 1.15 of the mean data.
The busiest server had at most 1.15, but for one hour in which it came to rest at 1.203, which is just over the test's bound. The median shift copied 14% of the cluster's copies.
That was before the last two changes to the search. With them, only the first 111 hours have been run: at most 219 ranges, and 1.15 for the busiest server.

## A thousand servers

Every one of 8,000 shards holds a tablet, and the cap on tablets is two for each shard. The busiest server has 1.08 of the mean work, and 1.16 ten seconds after the loss of a zone.
The longest turn of that run takes about 70 ms of CPU on a shared machine. A candidate whose fullness cannot beat the best so far is not ranked, and a turn makes at most 2,048 repairs.
The last cure took it there from 150 ms: a server's other incarnations are found by name, and no longer by a walk over all servers for each tablet.
The test counts a turn's look-ups of servers, since its time would depend on the machine.

## What was wrong

- **Always searching for the worst first.** Under Zipf keys some servers can never be helped, and they used up each round's effort. After the worst eight, the list now begins at another place each time.
- **One allowance of effort for all goals.** In another run of the week, one hour ended with no step among shards, a shard at 3.4 of its share, and 230 ranges. The search among servers had probably used it all up.
  Dealing and gathering now each get at least a quarter.
- **Gathering as soon as the map had grown at all** made 238 of 640 steps in three minutes of a bad day on real processes. It now begins at a third of the allowance.

## Not solved

- A shard has two peers at first, and about eleven after a day of such shifts. A new copy [prefers existing links](balancing-by-work.md), which holds it there, but nothing gathers them again.
- The bound on ranges holds at rest. In the first minute of a shift, with moves in flight, there were up to 500.

## The rules in 0.4.0

### Placement

Slots are placed on servers in *ranges*, and a range's tablets are dealt to the server's shards. Clients see only the ranges.

`gimbal init` gives each server three or four ranges to own, each with other backups, and at most eight peers. Up to 16 shards on up to eight servers get four ranges a shard.
Copies go on three hosts and in three zones wherever there are three; without zones, on machines whose addresses are far apart.
The map holds at most 6,144 tablets, or two for each shard.

Later choices prefer, in this order, a server that:

1. is heard and, in a repair, has no broken link;
2. is on another machine than the other copies, and would accept the copy;
3. has had no broken link for 10 s, has not lately failed to get data, and has room;
4. is not draining or limping;
5. shares no host or zone with the other copies, is not slow or full, and is not near both of them by address;
6. keeps everyone within 16 peers and, in place of a limping server, needs the fewest new links;
7. has the slots just before;
8. holds least for its memory.

These are preferences: a tablet that has lost a member takes any live server rather than wait, though one that is leaving only if there is no other.
If it loses one during a step of the balancer, and the rest would share a zone, the step's target gives way to a server in the third zone.

Every decision about room reads one account (`decide/memory_account`). For each server it has the memory in use, less garbage, and what its fills still need,
from the moment that they are decided on. Moves, drains and the balancer stop at 90% of a budget. A drain splits a tablet that fits nowhere whole, and moves other copies if all the room is on servers that cannot take it.

A repair or a SIGTERM may go further, by [the rules](reserving-room-for-copies.md#memory-for-a-copy)
that the servers apply; but a waiting copy is sent past another server's 90% only if the cluster as a whole has the memory for three copies of everything, and then only to five points above the level at which they would all fit.
