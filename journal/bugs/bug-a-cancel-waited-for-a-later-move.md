# A cancel waited for a later move

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

A second, capped move took half of a running move's slots to another server. `gimbal cancel` of the first sent its own slots back within a second, but did not return until the second had ended, at its `--max-rate`.

The cancelled move still counted the pieces that it had lost, and waited for them to settle. It now drops them when it is cancelled.
`Cancels.ACancelDoesNotWaitForWhatALaterMoveHasTaken` fails without that, and the tester's script passes.

Another tester showed the same wait for a capped move to the same target that began after the cancel. A cancelled move now waits for no later move's tablets, and ends as `overtaken` if it has lost some meanwhile.
`Cancels.ACancelEndsWhenALaterMoveTakesItsSlotsToTheTargetAgain` fails without that.
