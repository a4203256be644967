# Balancing shards by their busy time

**Problem.** On seven machines the busiest server was still at 1.3 times the mean after 40 s and about 116 decisions, and one move left a shard of its target near 100%.
[The balancer](balancing.md) counted only requests at owners, each as one. It did not see reads at backups, the cost of being a backup, that a multiplexed read runs on
any thread of its server, or that machines differ.

## The model

`FullSize` in `src/coordinator/tests/busy_time_test.cc` runs the real coordinator among 90 pretend servers of five shards, with 42 MB in a slot and 150 MB/s of filling for a server. One request in nine is a write.
A region then gets as many requests again as the whole cluster had. Every reported figure has 10% of noise, busy time grows as the 0.6th power of work, and the true costs differ from those that the coordinator assumes.
The table gives the busiest shard's *work* over the mean after 60 s, which is harsher than its busy time. Each cell is one run.

| reads by Gimbal's client | region, slots | servers | before (3e19b13): peak; steps | now: at first; after 15 s; after 60 s | steps; new owners | GB copied |
|---|---|---|---|---|---|---|
| none | 500 | alike | 2.34; 613 | 5.00; 1.63; 1.10 | 979; 774 | 59 |
| none | 500 | half are 2x slower | 2.74; 620 | 6.32; 1.74; 1.20 | 943; 785 | 74 |
| none | 2,000 | alike | 1.63; 592 | 1.66; 1.10; 1.10 | 377; 340 | 24 |
| none | 2,000 | half are 2x slower | 2.13; 618 | 2.14; 1.13; 1.13 | 412; 375 | 31 |
| half | 500 | alike | 2.59; 656 | 4.27; 1.36; 1.09 | 880; 781 | 65 |
| half | 2,000 | alike | 1.78; 600 | 1.52; 1.12; 1.12 | 399; 360 | 28 |
| all | 500 | alike | 2.56; 632 | 3.33; 1.43; 1.11 | 609; 376 | 88 |
| all | 2,000 | alike | 1.86; 581 | 1.42; 1.14; 1.14 | 260; 163 | 47 |
| all | 2,000 | half are 2x slower | not run | 1.70; 1.16; 1.16 | 315; 155 | 72 |

In the next 30 s one of these runs took one step, and the others none. Learning that half of the servers are slow took 447 steps, or 839 with Gimbal's client, before the region woke. The coordinator's decisions took
0.09 to 0.42 s a second of wall time, on a machine with three to four times more threads than cores; that leaves out reading the reports. The rules on memory were tightened a little after these runs.

Part of the gain is from [the first layout](few-peers-for-each-shard.md), which used to put 360 neighbouring tablets on the first shard of every server. On that layout the third row took 766 steps and 127 GB to reach 1.11.
The steps are not few for a small region, and cannot be: each of its 500 slots is nearly half of a shard's share, so most need a step of their own, and the shard that takes one must shed something cooler.

On real processes (`./dev bench day`: six servers of two shards, 100,000 keys a second, one run on a crowded machine) stock clients' busiest shard was within 1.2 of the mean busy time after 14 s, and at 1.09 in the end. That took 39 steps, and none in the
last 25 s. With Gimbal's client the same run ended at 1.36 after 26 steps, but its generator was seconds behind, and had only a few connections. No move can even out the threads that such connections land on.
Busy time is wall time, so on a machine with several times more threads than cores the speeds wander: one test there passed seven hot slots between two backups four times in 41 s.

## The choices

- **Count work, and correct it by busy time.** We did not steer by busy time itself. Batching makes it grow more slowly than the work, a saturated shard shows nothing more, and it does not say which slots to move.
  So steps are predicted from counts for each slot, and busy time only sets each shard's speed.
- **A measurement bounds a speed.** Dividing work by busy time would make a busy shard look fast and a new one slow. An estimate is instead moved only into the range between no batching and strong batching.
  That range closes as shards become equally busy.
- **One measure for every kind of step.** A handover, a new owner, a new backup and several new members at once are all judged by how much they lower the sum of squared imbalances, over their price. Reads that are spread
  over the copies cannot be moved by a handover, so under Gimbal's client more steps copy.
- **Hot slots need a step that looks worse.** The first row stopped at 1.27: a shard owned three hot slots and nothing else, and no other had the room for one. Such a slot now goes to a shard that has fewer of them, which then sheds cooler ones.
- **Memory may disturb what handovers can mend.** Once backups counted as work, a test on real processes stalled with one server at about 1.2 of its share of the data, because no other shard had room for more work.
  A server that is 10% over may now give a backup away, if the taker could get back under its share by handing ownership over.
- **A move is divided by work.** It used to give each of the target's shards the same number of slots, wherever the requests were and however busy the shards.

## Growing, and drains

We compared one copy at a time for each shard with two, growing from five servers to seven. The rate that we chose overloaded the five (a steady p99 of 23 to 29 ms), so it says nothing about p99 at an ordinary load. With two, growing took 10 and 14 s, at 1.13 and 1.11
times that p99, and once did not end within the 45 s allowed for the whole run. With one it never ended in time. The limit stays at two, and **the 1.5 to 1.65 that was seen between machines has not been measured again**.

Operators' moves starved a drain in two ways. They used up the limits on copies at once, and a tablet that was moved again and again was never at rest for the drain to take. Each draining shard is now owed one step, and a move replaces a draining member itself.
