# A slot can run out of epochs

- Row: none
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: a slot can no longer be moved, merged, drained or taken off a limping server in its last 4,096 epochs

A slot's members can change 1,048,575 times. After that its tablet is never repaired or moved, so the next failure of a member stops it. At four changes a second that takes three days.
The one loop that we know to have come near that rate, [the seating of a limping server](bug-a-limping-server-was-seated-again.md), is fixed.

The last 4,096 epochs are now kept for repairs and recoveries, and for moves that have begun. New moves are refused in them, and the balancer, merges, recalls and the replacing of limping servers leave such a tablet alone.
So a loop of changes that could have waited no longer leaves a slot unable to survive its next crash. `LastEpochs.MovesDoNotUseUpThoseThatARepairNeeds` and `LastEpochs.TheBalancerLeavesThemAlone` fail without that.

**What is left.** Repairs can still use up the rest. A version has 53 bits, of which the epoch has 20, and clients keep versions and compare them, so numbers cannot be used again. A cure needs another format for versions, which we did not attempt.
An operator who sees an `epoch` near a million in `gimbal status --json` should restore a backup into a new cluster.
`LastEpochs.ATabletInTheVeryLastIsExpectedToFailToBeRepaired` shows it.
