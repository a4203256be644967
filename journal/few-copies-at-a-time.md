# Few copies at a time

**Problem.** On [the bad day](a-bad-day.md), auctions were late in bursts whenever the balancer set to work. Each copy is paced by its own two shards, and the only limit for the cluster was one copy for each shard.
An auction meets half of the servers, and waits for the slowest. Where servers share CPUs, the copies also take each other's spare time for their own.

## The options

Sixty servers on the shared CPUs of a quiet machine of 32 cores, at 100,000 keys a second. One run each, of a prototype on aa31933d. The figures are the % of auctions late, for stock clients and for Gimbal's.

| | regions wake | a zone returns |
|---|---|---|
| as it was | 13; 8.3 | 31; 28 |
| bulk work capped at 4% of a shard | 8.4; 5.2 | 53; 43 |
| **four balancing copies at a time** | **1.6; 0.47** | **0.83; 0.23** |

**Wrong guess: that each copy should go slower.** A copy seems to cost more by lasting than by its data. 58988c01 had found the same, with three other ways of slowing it.

## Choice

While there are requests, the goals that can wait have one copy under way for every 16 shards. It is at least four, and enough to fill one new server with all its shards.
Relieving a shard that has twice its share may use half as many again. Repairs, drains, making room and parting copies on one machine keep their limits.
58988c01 also began fewer steps in a round. That was left out, since it slows handovers, which copy nothing.

## What it costs

A zone that returns, and servers that join in numbers, are filled more slowly. Thirty servers that joined sixty, with a million records under light traffic on four busy CPUs, were filled in 23 s, beside a server that limped.
With no limit and no limp that had taken 10 s. The bad day has not been played again with the limit as it is now written.
