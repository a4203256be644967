# What the fixes after 0.2.0 cost

Several fixes add work to the request path: a count of each connection's refusals, guards that travel with a request, and checks of the cluster's time. They were timed together, not one by one.

On a quiet machine of 32 cores, six servers without disks served auctions to an outside load generator that behaves as a stock client and checks every answer. None was wrong.
Capacity is the highest rate with p99 within 3 ms and at most 0.1% of auctions over 10 ms. The two programs ran in turn.

| millions of keys a second | 389f8540 | a483cac0 |
|---|---|---|
| capacity | 1.72, 1.78, 1.75 | 1.83, 1.97, 1.79 |
| saturation | 2.32, 2.41, 2.55 | 2.48, 2.60, 2.67 |

So no cost shows. We claim no gain: saturation rose from run to run for both, and nothing was made faster on purpose.

The same runs were made again for the later fixes, which add what a request keeps between runs, the bound on tombstones and checks of a standstill. No answer was wrong, and the ranges overlap.

| millions of keys a second | 389f8540 | 2e0e75ac |
|---|---|---|
| capacity | 1.83, 1.84, 2.19 | 1.93, 1.88, 1.93 |
| saturation | 2.59, 2.97, 3.04 | 2.81, 2.80, 3.31 |

A third set covers the look-up for each message from a peer, and the changes to reads and redirects. Again no answer was wrong, and the ranges overlap.

| millions of keys a second | 389f8540 | c7ffb9b8 |
|---|---|---|
| capacity | 1.78, 1.83, 1.73 | 1.77, 1.75, 1.82 |
| saturation | 2.16, 2.60, 2.80 | 2.45, 2.76, 3.02 |

## Failovers and moves

Again three runs each, in turn. The crashes are `./dev bench failover --fault kill kill-two --size 100M`, at half of each run's saturation. No request failed.
The move is a new cluster's first: 546 MB off a hot source, under the outside generator's auctions at 500,000 keys a second, without shams. Its ratio is the worst of the four p99s.

| | 389f8540 | d278499b |
|---|---|---|
| the outage after one kill, ms | 33, 35, 38 | 30, 25, 28 |
| after two, ms | 36, 52, 46 | 53, 49, 87 |
| the repair after one, MB/s | 330, 286, 305 | 319, 316, 311 |
| p99 before that kill, µs | 289, 275, 271 | 243, 216, 240 |
| p99 in that repair, µs | 536, 453, 492 | 521, 469, 517 |
| the move, MB/s | 196, 869, 969 | 314, 328, 327 |
| p99 before the move, µs | 356, 352, 360 | 631, 393, 377 |
| the move's ratio | 1.45, 1.14, 1.26 | **2.08**, 1.15, **2.97** |

[Moves among requests are slower](each-move-by-itself.md) on purpose. The two misses looked like harm from that change, so a throwaway build then switched its parts off in turn, on another machine, with a new cluster for each move:

| | seconds | ratios |
|---|---|---|
| as it is | 1.6 to 2.0 | 1.15, 1.31, **1.57**, 1.06, 1.24, 1.09, 1.34, 1.19, 1.19, 0.97, **1.66**, 1.29 |
| all of it off, as in 389f8540 | 0.5 to 0.6 | 1.19, 1.18, 1.08, 1.26, 1.28, **1.88**, 1.43, 1.21, 1.50, **1.54**, 1.39, 1.47 |
| shards wake the relay and the pager | 1.6 to 1.7 | 1.19, 1.00, 1.31, 1.16, 1.11, 1.19 |
| the old pace | 0.6 to 0.7 | 1.43, 1.13, 1.33, 1.39, **2.42**, 1.45 |

Both ways missed twice in twelve, so the change was kept. The slower pace has the lower median, 1.22 against 1.34. Polling in place of waking showed no gain here. The two large misses did not repeat, and are not explained.

None of this covers a caller's own `ONCE`, `WAITAOF`, the proxy, or a fourth member that takes only the log.
