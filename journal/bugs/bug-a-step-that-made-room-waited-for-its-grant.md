# Each step that made room for a repair first waited for 5 s

- Row: none
- State: fixed
- Found by: the simulator, during [the refused feature work](../the-refused-feature-work.md)
- Cost: such a step takes its server's room for writes sooner

In a seed of `swarm-collections-memory`, a nearly full cluster took over 30 s to heal. Each step that made room for a repair waited 5 s for the coordinator to find a better place, though the coordinator had chosen this one.

Such a step now takes its room at once. `a-step-that-makes-room-does-not-wait-for-its-grant` failed before the fix, with three seeds of three.
