# `gimbal recover` succeeded, and left a tablet with a gap behind

- Row: none
- State: fixed
- Found by: the simulator, during [the refused feature work](../the-refused-feature-work.md)
- Cost: none

In seed 7105343 of `swarm-of-disasters`, new members had yet to notice that their donors were back without a write. `gimbal recover` took the other tablets, passed over this one in case it ended by itself, and succeeded.

A gap cannot end by itself, so the order is now refused. `a-recovery-does-not-pass-over-a-gap` failed before the fix, with three seeds of three.
