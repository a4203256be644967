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

[Moves among requests are slower](each-move-by-itself.md) on purpose. This does not cover a caller's own `ONCE`, `WAITAOF`, the proxy, a fourth member that takes only the log, or the time of a failover.
