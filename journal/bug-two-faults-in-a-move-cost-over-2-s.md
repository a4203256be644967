# Two faults during a move cost over 2 s

- Row: none
- State: open
- Found by: the check from outside
- Cost: none

At 2372a99, the run `random-balanced` with seed 250286 had two outages over the bound, both during moves. Slots 5688-5915 were out for 2.47 s after one member of etcd was paused and the move's target was cut off from the coordinators.
Slots 4778-5005 were out for 2.15 s after the source's packets were dropped one way and a backup's the other way. No answer was wrong.

A reading of the logs suggests that the first was the client's own stall: it began 5.7 s after the fault had ended, and another client used that tablet throughout.
In the second the new epoch started after 1.0 s. But the deaf backup, whose map was stale, sent the client back to the old owner with `MOVED`, and its writes timed out there.
What is left to try is that a server which hears neither a coordinator nor its peers holds requests instead of redirecting them.
There is no test; `tools/promises/run.py random-balanced --seed 250286` repeats the faults, but not their timing.
