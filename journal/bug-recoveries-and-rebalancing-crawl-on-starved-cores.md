# Recoveries and rebalancing crawl on starved cores

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

Both were seen under load at f372464, on a virtual machine whose cores were saturated and whose host took 14% to 38% of their time away.

In four of seven recoveries of a few megabytes, at most a fifth of the tablets had three copies after 60 s. In the one that was examined, all were complete about 6 s after the clients stopped. The slots served meanwhile.
The fills may stay at their floor while requests are late, and a recovery pays for each slot, empty or not.

Twice `gimbal rebalance` did not end in time on a healthy cluster, since the balancer kept planning new moves for the share of the requests. Uneven CPU time makes those rates noisy.

Neither cause is established, and no fix has been tried. There is no test; `tools/promises/run.py recover-cuts` and `roll` showed them on such cores.
