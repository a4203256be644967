# After an upgrade, a refused cancel named a move that could not be cancelled

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

A cancel of [a move that a later one has taken over](bug-a-repeated-move-could-not-be-cancelled.md) is refused, with the id to cancel first. But an older coordinator may have left
that later move without legs, which say where its slots came from. Its cancel was then refused too, and neither refusal said what else to do.

Both now say to send the slots back with `gimbal move`. The first gives the whole command if its own record knows the earlier owner. After that move has begun, the first one's other slots can be cancelled.
`Cancels.ARefusalNamesAWayBackIfTheLaterMoveCannotBeCancelled` fails without the fix, and follows the advice to its end.

We did not let the cancel pass over the later move, since it would then report success while slots went on to the same target.
