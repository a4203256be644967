# Two faults during a move cost over 2 s

- Row: none
- State: open
- Found by: the check from outside
- Cost: none

At 2372a99, the run `random-balanced` with seed 250286 had two outages over the bound, both during moves. Slots 5688-5915 were out for 2.47 s after one member of etcd was paused and the move's target was cut off from the coordinators.
Slots 4778-5005 were out for 2.15 s after the source's packets were dropped one way and a backup's the other way. No answer was wrong.

The cause is not established, and it is not known whether an earlier program does the same. The longest stall of the machine in that run was 0.1 s, and that of a client 0.9 s.
There is no test; `tools/promises/run.py random-balanced --seed 250286` repeats the faults, but not their timing.
