# A recovery joined copies across a gap

- Row: none
- State: partly fixed
- Found by: an independent tester
- Cost: a recovery asks about each slot once more before it serves it, and gives up the writes above a gap, which it used to keep. With disks, a filler sends each donor a small ask for each slot, about four times in its first second. Neither was measured. No format changes, but a pull's cursor has a new meaning, which a donor of format 3 answers with records that are ignored (not tested).

Three keys of one slot held 100 each. One transaction moved 50 from the first to the second, the slot began to move, and another moved 1 from the first to
the third. The power failed 0.4 s later, with no alarm on any disk. After `gimbal recover` the keys held 49, 100 and 101.

A member that is filling has on its disk only the writes since it joined. The old members' disks ended before that point. The decider took the
newer part, skipped the gap, and put the older copy under it, which made a state that the slot never had.

The decider now surveys each slot before it takes or serves any of it (`src/tablet/fill/gaps.cc`), and goes on from the newest point that has no gap below it.
The new epoch keeps the versions rising. To drop the newer part only on meeting the gap would be too late, since priority pulls may have shown it to clients.

Three kinds of gap must not cost the writes above them:

- The one below the start of an earlier recovery, whose writes rest on what that recovery chose. Such a copy begins at the very end of an epoch.
- One that only seems to be there, because a backup left without hearing of the last commit point. Fillers now tell the donors that point.
  If the old owner's disk lacks it, and no such message reaches another donor in the fill's first second, the gap still counts.
- One that an earlier recovery skipped under a copy that was serving. That copy now gets a new image.

The stories in `sim/stories/gap_stories.cc` fail without the survey, the telling and the new image, in turn. The tester's script now finds 100 in each key.

## What is left

If one disk with a whole copy had no alarm, the writes above a gap are from about the last second. But if all such disks were behind before the fill began,
the slot goes back to their state, however long the new member's sound disk has logged since. The writes in the gap are on no disk, so no recovery can
have them, and to keep the later ones would break transactions. `gimbal recover` does not refuse in that case. `gimbal accept-loss` makes the same choice, even if the only
whole copy is on a very old disk. `sim.known.one-sound-disk-bounds-what-a-power-cut-takes` shows it.

A decider that has kept running still joins copies: see [the entry on accepted losses](bug-an-accepted-loss-keeps-half-of-a-transaction.md).
