# A move said `done` though its target did not own the range

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: none

A later move took a wave that had arrived to another server. The first move still ended as `done`, and its command exited with 0.

A tablet that has arrived names no operation, so nothing told the move. Before it says `done`, a move now looks at its whole range: it is `overtaken` if a tablet has another owner, or lacks a copy.
That also covers a crash, a drain of the target, and its death while the donors free their memory. `OneWaveHasArrived.TheMoveIsNotDoneIfALaterOneTookIt` and `…WhileItLacksACopy` show it.
