# An interrupted `accept-loss` may log abandoned entries as committed

- Row: none
- State: refuted
- Found by: reading the code
- Cost: none

The decider of a loss may go on from the end of a source's pending entries. That source then applies them, and its disk has them as committed. If every copy of a later epoch is away,
that epoch may have abandoned them. The fear was that a crash, and a second acceptance with those better disks, would then prefer the abandoned entries to acknowledged writes.

By reading, it cannot. The decider skips to the furthest point, and any write of the later epoch has a higher version than every abandoned entry. A copy that was last installed before that
epoch cannot be taken to such a point (`Copy::CatchUp`), so it is not mixed in. Only if the later epoch wrote nothing to the slot do the entries stay. They are then writes that got no answer, which
the manual allows to take effect after a loss, and the first acceptance may already have shown them.

We wrote no story of exactly this. `swarm-of-power-cuts` abandons entries and interrupts recoveries, but always brings every disk back.
