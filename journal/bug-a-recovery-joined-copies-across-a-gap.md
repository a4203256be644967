# A recovery joins copies across a gap

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

Three keys of one slot held 100 each. One transaction moved 50 from the first to the second, the slot began to move, and another moved 1 from the first to
the third. The power failed 0.4 s later, with no alarm on any disk. After `gimbal recover` the keys held 49, 100 and 101. With sound disks the tester saw it in 3 of 23 such moves.

A member that is filling has on its disk only the writes since it joined. If the old members' disks end before that point, the decider takes the
newer part, skips the gap, and puts the older copy under it, which makes a state that the slot never had. By reading, a `ONCE` outcome in the gap is lost too.

`sim.known.a-power-cut-early-in-a-move-leaves-a-state-that-was` shows it.

## A fix that was undone

In 6bb5cdb the decider surveyed each slot first, and went on from the newest point that had no gap below it. That mended this case, but a second tester showed that it lost acknowledged writes.
Two of three servers crashed and restarted, a client wrote for 5 s during their refill, the power failed, and the third disk was lost. All 958 writes were gone, though two sound disks had every one.

That gap was not real. A crashed copy ends at its slot's last write, while a filler begins at the commit point of the whole tablet, so any later write to another slot looks like a gap.
The fix also gave up a sound disk's writes, however many, above a real gap on disks that had long been behind. That is worse than the bug, so it was undone.
`a-gap-does-not-cost-a-sound-disks-writes` in `sim/stories/gap_stories.cc` guards against it.

## What is left to try

Going back is within the promise only if the writes above the gap are from about the last second. So the survey could be kept for the case that the whole copy's disk was saved within that time of the newest disk.
The decider does not know those times today. The coordinator does, and could put its verdict in the map's recovery.
