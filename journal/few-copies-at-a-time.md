# Few copies at a time

**Problem.** After [giving way](giving-way.md), most of [the bad day](a-bad-day.md)'s late auctions that no lost packet explains came in bursts, whenever the balancer set to work:
3% of them while regions woke, and 16% when a zone returned. An operator's move of the same speed made none late.

**Cause.** Each copy is paced by its own two shards, and the only limit for the cluster was one copy for each shard. So a round began up to 15 steps among 60 servers, and the next round came 50 ms later.
An auction meets half of the servers, and waits for the slowest. Where servers share CPUs, the copies also take each other's spare time for their own.

**Choice.** While there are requests, the goals that can wait have one copy under way for every 16 shards, and a round begins as many steps. It is at least four, and enough to fill one new server with all its shards.
Relieving a shard that has twice its share may use half as many again. Repairs, drains, making room and parting copies on one machine keep their old limits.

## The options

`./dev bench bad-day --records 6M --rate 105K --unit 4 --events regions,zone-loss,zone-return`, on a quiet machine of 32 cores. One run each, in this order, with switches in one build.
The host took CPU time in the first four, which flatters the last two; but a whole day of the unchanged code, with 0.2 to 0.4% stolen, read 3.2 and 16.

| % of auctions late: stock; Gimbal's client | regions wake | a zone returns | MB copied in its 12 s | servers' CPUs then | % stolen in the two |
|---|---|---|---|---|---|
| as it was | 5.6; 2.3 | 11; 9.0 | 1,565 | 9.7 | 0.8, 0.5 |
| a shard's share for bulk data is cut while it waits for its CPU | 16; 6.3 | 23; 20 | 953 | 16.2 | 2.7, 0.8 |
| that share is fixed at 1.5% | 16; 10 | 2.2; 1.9 | 1,714 | 12.1 | 9.1, 0.3 |
| it is cut further, with a fifth of the probes | 9.1; 4.6 | 20; 14 | 511 | 15.2 | 2.0, 0.1 |
| **four copies at a time, and three steps in a round** | **0.01; 0.01** | **0.02; 0.01** | 1,023 | 8.7 | 0, 0 |
| eight and four, with the share cut too | 0.13; 0.01 | 0.01; 0 | 755 | 10.4 | 0, 0 |

**Wrong guess: that each copy should go slower.** That made it worse. The servers used more CPU time for fewer bytes, so a copy seems to cost more by lasting than by its data.
Those variants also made a sleeping shard step the bulk relay itself, which may be part of it.

## What it costs

After a zone returns to a large cluster, its copies take longer to be in three zones again. Where the network is not the limit, that is up to five times as long: 20 servers could fill at once, and now four do.
A repair still starts all its copies together, and makes up to 80% of the auctions late for about a second when a zone is given up.

The switches are in 689e795f. [Whole days](a-bad-day.md#days-at-8197d8a7-and-bfbf1d38) bear out the gain for the zone's return; for the regions, the host was too busy to tell.
