# Balancing without oscillation

**Problem.** Follow load that shifts, copy little more than is needed, and stop when there is nothing to gain.

**Choice.** Load and size are kept for each slot, not each server, so the effect of a step is known before it is taken
and nothing has to be measured again afterwards. One rule serves requests and memory alike: give from one that is over
its share to one that is under, as nearly as possible what brings one of them level, and never more than three quarters
of their difference. Each step then lowers the sum of squares by a margin, so under steady load the steps end, and one
hot slot is never passed back and forth. It starts at 12% over and stops within 5%.

**Figures** (969f978; real processes on one machine whose load average was near 58 on 32 cores, so the latencies meant
nothing and are left out; no wrong answer or failed request).

`./dev bench day`, 6 servers of 2 shards, 20,000 keys a second, three shifts of 30 s, half of all traffic in one region:

| | balancer on | off |
|---|---|---|
| until the busiest server is within 1.2x of the mean, worst shift | 9.4 s | never |
| busiest over the mean as a shift ends, worst | 1.05 | 3.5 |
| steps; in the second halves of shifts | 208; 0 | |

`./dev bench grow`, 1 M keys, 15,000 keys a second: 5 to 10 servers copied 1.05x the least possible, and draining back
1.07x. The fullest server ended at 1.03x and 1.04x of the mean.

**What was wrong.**

- *Rounds that blocked the coordinator.* With 1,000 pretend servers in the unit tests' rig, one round took 937 ms of CPU,
  longer than a standby waits: the levels were rebuilt for every pair of servers, and a round took up to 250 steps.
  Built once a step, with at most 32 steps, the longest call was under 13 ms (e095d8c).
- *Searching for a perfect place.* When a zone of 333 servers died, repair took 770 ms in one call, nearly all in choosing
  servers: the search stopped early only on ideal candidates. Stopping after 64 fit ones made it 56 ms (668fe66). In that
  rig the coordinator then used 5% of a core at rest, not counting encoding or sockets.
- *Counting each slot as 8 KB*, so that an empty cluster spreads evenly. On real processes that hid a 17% difference
  in records between servers of 29 MB. Slots now count only until the cluster holds 32 MB.
- *Levelling servers.* One thread can be saturated in a server that is barely over its share. Requests now go by shard.

## The map grew without end

The three shifts above hid it. These are from the unit tests' rig, whose servers only pretend: two shards each, and a new hot range every minute.

| | before (6043666) | after (3ef1285) |
|---|---|---|
| tablets on 5 servers after 40 shifts, from 40 | 470 | 80 |
| tablets on 30 servers after 16 shifts, from 240 | 1,021 | 480 |
| steps in the first four shifts, on 5 servers | 229 | 147 |
| 10 of 300 servers crash and come back: steps; new tablets | 297; 135 | 216; 61 |
| 1 of 6 servers is drained: the busiest over the mean; steps to mend that | 1.20; 18 | 1.04; 0 |

- **Nothing undid a split**, since only neighbours on the same shards were merged, and at 5,376 tablets the balancer would have stopped for good.
  Beyond twice a new cluster's tablets, the cheapest now go to their neighbours' members.
- **One outlier set everyone moving.** In a large cluster there always is one. Each server and shard now has its own trigger. Among 1,000
  real servers that made 95 steps from loading to the end of ten minutes; an earlier run, which also had false repairs, made 900.
  But a later one (485ec58) made nearly 3,000, almost all while a bulk load swept the slots in order.
- **Any handover beat any copy**, so a hot shard first gave its backups slivers. A copy now wins if it does four times as much.
- **A drain made each newcomer the owner**, however busy. The "143 moves" that one `gimbal rebalance` then reported are probably a
  miscount as well: it added up the whole remaining plan in each round, though only four steps began.
- **The sum of squares is no proof with two goals.** After those changes, memory and requests passed two tablets back and forth for ever,
  each step good by its own measure. Allowing each 10% of the other's share only moved the loop. No step may now take either end further
  outside the other goal's 5%, except for a shard that is over 1.2 of its share.

## Bulk loads

A load goes through the slots in order, so at any moment a few shards have all its writes, and some servers all its data. Neither lasts. Each row is 50 M
records loaded into 1,000 real servers in about 20 s, and the half minute after:

| | steps and merges |
|---|---|
| no remedy (485ec58; the whole load took longer) | 2,847 |
| a slot's rate is believed only after three reports of a surge, and memory waits while slots' records leap by a quarter (e7105df) | about 1,250 |
| writes that add records are not requests; growth is expected to go on, evenly, for half an hour (53be710) | over 50; we lost the log |
| and no write counts while most of the cluster's add records (f14b1a9) | 1 |

The second passed its unit test, which made one pass. The real loader made 48, so some slots surged three times running and others did not, and the filter *made* an
imbalance. The third left the writes that had been counted but not yet committed, or were retried: a few hundred a second on one shard, and none on the rest.

Memory needed no new rule. Data that is yet to come was already taken to be even, so that an empty cluster spreads by slots; now there is more of it while the data grows.
Simply pausing would have kept a new server empty for as long as anyone inserted. Once any server is 75% full only real bytes count.

**The price.** A range that is hot only with inserts is spread for its memory, not for its requests. A load that overwrites is still chased.

## The bound on peers

Sixteen was only a preference: in the unit tests' rig a hot range among 30 servers gave some 23 peers, and a server that joined 60 had 24. Both now keep to 16 (e7105df).

- A hot piece used to keep its backups, who so met every new owner. When that would be one too many, the owner brings backups of its own. That is three copies, and is ranked so.
- A newcomer took what each giver had over its share, which in a large cluster is slivers from dozens. It now takes an eighth of what it lacks at a time, which leaves the
  giver up to 15% short: too little to set anything else moving.

Only a server with 1.25 of its share of the data may still break the bound, as may a repair or a drain that has no other choice. Among 1,000 real servers the most was 13.

## Ownership first only when it is urgent

Every step for requests used to pass ownership first. Now that is for a shard with twice its share, which at half load is saturated; the others copy first, and cause
no pulls. We did not measure this by itself: a short day's p99 was already 1.03x of steady before it.

**Left.** Hot slots are cut only from a tablet's ends.

## The rules in 0.4.0

### The balancer

It takes a few steps twice a second towards these goals, in this order:

1. A repair that waits for memory gets it, by other copies leaving its server; no tablet has two copies [on one machine](keeping-the-third-machine.md#machines); and draining servers hold nothing. These go on with the balancer off.
   When an owner's copy leaves to make room, one of its backups becomes the owner. The server that takes it may get as full as a repair would make it,
   but a step that leaves it some slack comes first, and then the one that frees most of what is needed.
2. Copies that a repair had to put in one zone, or on one of only two machines, are apart again.
3. Each server's data is in proportion to its `--memory`.
4. Each server's work, and the part that it does as an owner, are in proportion to its shards. In an idle cluster that goes by the slots that it owns.
5. The shards of a server have the same work. Slots move between them as they would between servers.
6. The map stays small: short ranges go to their neighbours' servers, and small tablets to their neighbours' shards.

For goals 3 to 5 it works only for those that have been 12% over or 20% under their share for 3 s, until they are within 5% (shards: 8%), or no step would help.
Goals 3 to 6 share one cost, which every step must lower by more than its price, so under a steady load the balancer comes to rest. Handing
ownership to a backup copies nothing, and so is cheapest.

What a server manages to serve is not always what it is asked, so [some differences count for less](a-balancer-that-rests.md):

| when | the balancer |
|---|---|
| a server's rates go up and down | ignores three times that wavering, up to 60% of its share |
| a server has less than its share of the work, but over a fifth | waits 15 s |
| a server has given up ownership because it was slow | gives it nothing for a minute |
| links are full, over three quarters of the shards are saturated, or gateways give up a tenth of the requests | works only for servers with over 1.6 or under 0.2 of their share, and gathers nothing |
| a quarter of the slots have lost their copy in some zone in the last ten minutes | the same, until goal 2 has brought those copies back |
| a zone [loses packets](a-zone-that-loses-packets.md#when-a-zone-loses-packets) | the same, and leaves its servers out |

While a repair is copying, and for 3 s after, the servers of its tablet take part in no other copy but a drain's. All other steps go on. Only a disrupted network, in which verdicts are put off, stops them all.

A step goes [in waves](moving-in-waves.md#waves), as any move does. A drain begins all its tablets together, 32 in a round. Otherwise a shard takes
part in two copies at a time, not counting moves with a `--max-rate`, unless the copy is to relieve one that has twice its share of the work. Steps keep every server within 16 peers, unless one holds
1.25 of its share of the data. Among requests, goals 2 to 6 have [one copy under way for every 16 shards](few-copies-at-a-time.md), but at least four, and two for each shard of the largest server; relief may use half as many again. One hot slot stays where it is, and the slots beside it leave. A tablet that an operator has moved in the last ten minutes is left alone.

It waits while any client runs `SCAN`, which would list the slots that moved twice: for ten minutes at most, and not during a drain or a `gimbal rebalance`.
A shard with twice its share of the requests is relieved all the same, first of the tablets that it was waiting to hand over.

Work is [counted in reads](balancing-by-work.md): a write is 3 at its owner, and 1.5 at each backup. Reads that any copy may answer, as those of gateways, Gimbal's client and `READONLY` connections,
count a third at each copy, whichever did answer. `SCAN`, `FLUSHALL` and `WATCH` are not counted.

A bulk load is not chased: writes that add records do not count, nor do any writes while those are most
of them; and until some server is 90% full, data that is growing is expected to go on doing so, evenly.

Neighbouring tablets on the same shards are merged after
10 s at rest, with the balancer on or off. `./dev bench bad-day` and `./dev bench move grow` measure it;
see [the journal](balancing.md).
