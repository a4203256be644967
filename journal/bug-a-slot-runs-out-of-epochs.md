# A slot can run out of epochs

- Row: none
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

A slot's members can change 1,048,575 times. After that its tablet is never repaired or moved, so the next failure of a member stops it. At four changes a second that takes three days.
The one loop that we know to have come near that rate, [the seating of a limping server](bug-a-limping-server-was-seated-again.md), is fixed.

A version has 53 bits, of which the epoch has 20, so a cure needs another format for versions. We did not attempt one. An operator who sees an `epoch` near a million in `gimbal status --json` should restore a backup into a new cluster.
`Planning.ATabletInItsLastEpochIsExpectedToFailToBeRepaired` shows it.
