# A move of 20 GB between machines

**The question.** Does a move of 20 GB keep p99 within 1.5 times, at half of a bare TCP stream or more, over a link with a real round trip?
Loopback has neither a round trip nor a queue, so it cannot show whether `LinkWindow` fills a link without delaying requests, or what a miss costs.
The smallest cluster that answers it has four servers with room for 20 GB each, a machine for the load, and one for the coordinator.

## The first run missed the bound

At 2c63fa1f, on virtual machines of 8 cores and 32 GiB, with three shards a server and no disks. Their traffic goes through tunnels that use the machines' own cores, with a round trip of about 2 ms.
One `iperf3` stream between two servers carried 123 to 170 MB/s. The command was `./dev bench move long/mb=20000/rate=60K --at …`, once: 16 waves that passed ownership first, among shams and rests.

| | at rest | in the waves |
|---|---|---|
| MB/s | | 96, or 0.56 to 0.78 of a stream |
| p99, ms | 14.9 | 32.7 |
| p99 inside the servers, ms | 5.8 | 9.6 |
| auctions over 10 ms | 5.7% | 23% |
| pooled ratios: all, moving slots, writes, auctions | shams: 1.28, 1.48, 1.55, 1.53 | 2.20, 2.48, 1.96, 1.82 |

The move ended, no answer was wrong and no request failed. **The run is void**, since the hosts took 9% of the CPU time and the shams' median period read 1.23. But the waves read far worse than the shams, so it should be taken as a miss.

Shards were 12% busy, and under 1% of the requests could miss, while the p99 of all of them doubled. That points to the link. Two samples showed the window at 132 to 588 KB, against a target of 2 to 3 ms for its probes. The window judges a round by
its quickest probe, so it cannot see a tail. We did not try a cap, which would tell a queue from the tunnels' use of the cores; do that first, with 2 GB, which loads in half a minute.
