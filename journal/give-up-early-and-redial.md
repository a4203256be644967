# Give up early, and try afresh

**The problem.** TCP and etcd both recover by themselves, but slowly. TCP doubles its wait between retransmissions, so
after a partition a connection stays silent for nearly as long again. A call that reaches etcd while it has no leader
hangs until etcd's own timeout, long after the election is over. Either would use up the 2 s that a failover may take.

**The choice.** Nothing above needs a particular connection or call to survive: the protocol repeats what is lost, and
the coordinator repeats its transactions. So:

- An urgent peer connection is dropped once its data has gone unacknowledged for 600 ms (`TCP_USER_TIMEOUT`), and a
  dial after 300 ms, before the kernel's first repeat at 1 s. The next message dials again.
- An etcd call gets 100 ms, or three times the recent latency, and the next goes to another member. The limit doubles
  after every fourth failure, so that an etcd that is only slow still works.

A timeout of our own on "nothing received" was not tried: the kernel's tells a dead path from a paused peer, and needs
no traffic on the one-way connections to the coordinators.

**Measured** at 62f7ef2, against the same commit with those limits raised out of reach; one run for each figure, on a
busy machine (load average about 30 on 32 cores).

Three servers, all packets between them dropped, no coordinator. Seconds from the heal to the first acknowledged write:

| partition | 1 s | 4 s | 4.3 s | 8 s | 8.5 s |
|---|---|---|---|---|---|
| left to TCP | 0.47 | 3.15 | 2.85 | 6.56 | 5.56 |
| with the limits | 0.07 | 0.00 | 0.10 | 0.24 | 0.00 |

Three etcd members (30 ms heartbeat, 300 ms election). Seconds from losing their leader to a recorded change:

| | leader killed | leader paused |
|---|---|---|
| 10 s timeout | 5.63, 5.63, 5.66 | 5.64, failed after 10, 5.64 |
| with the limits | 0.58, 0.27, 0.55 | 0.62, 0.32, 0.42 |

**The price.** Two processes more than 300 ms apart can never connect. Servers that far apart would suspect each other
anyway, but it also rules out a very distant coordinator.
