# An empty copy stayed in memory for good

- Row: none
- State: fixed
- Found by: the simulator, during [the refused feature work](../the-refused-feature-work.md)
- Cost: none

In a seed of `swarm-of-disasters`, a power cut came between a copy's first image and its install. So it had no epoch, was in no report, and was never released.

Such a copy is now freed at once. `LoadedCopies.AwaitTheirReleaseUnlessTheyWereNeverInstalled` failed before the fix.
