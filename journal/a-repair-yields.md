# A repair is spread evenly, and yields to requests

**Problems.** [Among 21 servers](a-pace-for-each-link.md#among-21-servers), an empty server was given 9 of a dead one's 15 tablets, and the repair took 2.4 times its limit.
And in [the bad day](a-bad-day.md) among 60, the CPUs were 71 to 87% busy after a zone's loss, and 99% from the moment that its repair began.

## Portions

A recruit was ranked by its fullness, and kept a range until it was fuller than the rest. It is now first ranked by how many *portions* it has to fill already.
A portion is an eighth of a server's data, since a server's three teams have only six donors. After a zone's loss it is each survivor's even share, and it is never under 64 MB. So the map gets few more ranges.

## The share of a shard's time

A shard took the square of its own spare time for bulk data, and a repair at least an eighth. But three servers on one CPU each saw most of it as spare, and with `--busy-poll off` none looked at its waits for the CPU.
Those waits now count, three times over, and only a tablet with one copy keeps the eighth. That one gets all the spare time, not its square.
