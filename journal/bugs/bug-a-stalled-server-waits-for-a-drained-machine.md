# A stalled server waits for the time of a machine that it never asks

- Row: none
- State: fixed
- Found by: an independent model tester of the latest fixes
- Cost: none

With the third machine drained and the other two clocks 1 s apart, a stall of 0.25 s gave `TRYAGAIN` for keys with an expiry for 5.3 to 6.3 s. daa402ce caused it: `ClusterClock::Vote` waits for any live machine
of the map, but only servers that share a tablet are pinged. That commit stays, since without it one wrong clock set deadlines. A shard now waits only for the servers that it asks.
The story `a-stall-awaits-no-drained-machine` fails without that.
