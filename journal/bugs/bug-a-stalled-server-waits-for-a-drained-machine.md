# A stalled server waits for the time of a machine that it never asks

- Row: none
- State: open
- Found by: an independent model tester of the latest fixes
- Cost: none yet

With the third machine drained and the other two clocks 1 s apart, a stall of 0.25 s gave `TRYAGAIN` for keys with an expiry for 5.3 to 6.3 s. By reading, daa402ce caused it: `ClusterClock::Vote` waits for any live machine
of the map, but only servers that share a tablet are pinged. That commit stays, since without it one wrong clock set deadlines. Untried: wait only for those given to `SetPeers`.
The expected failure is `tests/open/scripts/drained_machine_makes_a_stall_stop_expiring_keys.py`.
