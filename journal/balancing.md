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

**Left.** Hot slots are cut only from a tablet's ends. Any handover is preferred to any copy, so a hot shard gives away
its cold tablets before its hot one is copied; that is why there are so many steps. A server that joins a large cluster
takes a little from many others, which can put it over the bound on peers.
