# A repair is spread evenly, and yields to requests

**Problems.** [Among 21 servers](a-pace-for-each-link.md#among-21-servers), an empty server was given 9 of a dead one's 15 tablets, and the repair took 2.4 times its limit.
And in [the bad day](a-bad-day.md) among 60, the CPUs were 71 to 87% busy after a zone's loss, and 99% from the moment that its repair began.

## Portions

A recruit was ranked by its fullness, and kept a range until it was fuller than the rest. It is now first ranked by how many *portions* it has to fill already.
A portion is an eighth of a server's data, since a server's three teams have only six donors. After a zone's loss it is each survivor's even share, and it is never under 64 MB. So the map gets few more ranges.

In the coordinator's test, with 21 servers and an empty one, no filler gets over a quarter of a repair.

## A slow filler

Since portions are even, the coordinator needs no rates. Once half of the fillers have finished, a copy that is not a third done would take longer than beginning again, so it goes to another server. That happens once for each such group of fillers.
It must be 5 s old and 32 MB large, and keep its zones apart. The first rule also took fillers that were waiting for memory, which two stories caught; those that are full or get nowhere are now left to their own rules. It has not run between machines.

A slow donor needed nothing new. It gets fewer pulls, and keeps only the slots that it has begun.

## The last copy

[At full size](where-the-time-goes-at-full-size.md), tablets had one copy for 91 s, where the limit was 41. Each of their two fillers had a fixed half. But the survivor's link is shared by connections, so a filler with one tablet is three times as quick at it as one with three.
It then found most of the other half missing at its partner, and took that from the survivor too. Now they begin at opposite ends, and ask each other just before each pull.

| the survivor's bytes over the tablet's, in the simulator | equal fillers | one slower |
|---|---|---|
| fixed halves, five seeds | 1.08 to 1.16 | 1.45 to 1.54 |
| opposite ends, five | 1.28 | 1.19 to 1.22 |
| **and a pull takes at most a 32nd of the slots**, twenty | 1.04 to 1.13 | 1.05 to 1.10 |

Both fetch what they have in flight when they meet, which is what the last row bounds.

## The share of a shard's time

A shard took the square of its own spare time for bulk data, and a repair at least an eighth. But three servers on one CPU each saw most of it as spare, and with `--busy-poll off` none looked at its waits for the CPU.
Those waits now count, three times over, and only a tablet with one copy keeps the eighth. That one gets all the spare time, not its square.

**It showed no gain in the case that it was made for.** In one bad day among 60, 0 to 5% of the auctions were late before the lost zone's repair began, and 70 to 100% from then on, with the CPUs as full as before.
We concluded that the copying was probably not that load, which [was wrong](what-a-repair-costs.md). Among 18 the repair cost 1 to 4%. The price is that a move or repair under requests on an oversubscribed CPU gets only the least share.

**Not built: a lower priority for the other threads.** In a small program on one CPU, a thread that was 60% busy woke up to 4.2 ms late (p99) beside a batch thread that never slept, and 16 µs late with that at nice 10.
But the relay's work is done in the shard's own slices on such a CPU, the pager yields after each 32 KiB, and the scribe sleeps through each write.
