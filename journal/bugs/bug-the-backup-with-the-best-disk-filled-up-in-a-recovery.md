# `gimbal recover` never ended when a backup had the best disk and no room for a slot twice

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

Three servers had one slot of over half their memory. After a power cut the decider's disk was a little behind, so it pulled the slot. One backup then filled its memory with a second copy, and waited for ever. Nothing was lost.

The backup had pulled from the decider while that was still empty, and so had taken its `since`. Its own loaded copy reached that point, and such a copy was never freed to make room, since it might complete the new one.
But in a recovery only the decider may use a copy from before it.

A backup now frees such a copy on its turn, once it has been shown a complete one from the recovery's epoch. It did so already whenever it had not pulled early.
`story/a-slow-recovery-from-the-second-disk-ends` and its twin for the third disk fail without that.
