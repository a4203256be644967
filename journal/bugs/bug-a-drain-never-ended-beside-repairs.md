# A drain never ended beside repairs

- Row: none
- State: fixed
- Found by: a run on about a hundred machines, during [the refused feature work](../the-refused-feature-work.md)
- Cost: a drain's one copy can share a shard with repairs; not measured

A drain took no step in its first 220 s, and had not ended after 15 minutes. The balancer took no step while any repair was copying, and among so many noisy machines some server was always catching up.

Planning drains during repairs, within each shard's limit of two copies, did not help: one server that catches up fills the limits of all its peers. So a drain that has nothing under way now takes one step whatever the limits.
Stand-ins, which copy nothing, no longer count against them.

`a-drain-ends-beside-a-repair` failed before the fix, with three seeds of three. The large run has not been repeated.
An independent model tester had also seen a drain hang during another server's maintenance. That script showed it at 389f8540, and has passed twice since this fix.
