# A move that had been repeated said that it had moved slots to a dead server

- Row: W11
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A slow move was repeated with a higher `--max-rate`, and its target then crashed. The first `gimbal move` printed "Moved" and exited with 0.

The second move had put its own id on the tablets, so the fault overtook only that one, and the first took the repair's settling for its own. A move that copied first did the same if its repeat was cancelled.

`Moves::Awaits` now says which tablets a move is still waiting for, whoever's id they have. A fault in such a tablet overtakes the move, and so does cancelling the repeat before the handover.

`Move.ThatWasRepeatedIsOvertakenToo` and `Move.IsNotDoneIfItsRepeatIsCancelledBeforeTheHandover` were seen to fail without the fix.
