# A cancel put copies on two machines

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: none

Four machines ran two servers each. A move went to a backup's neighbour, a second move went elsewhere, and the second was cancelled. The tablet settled on two machines, whose crash lost acknowledged writes.

A default move keeps the backup that it replaces until the target is complete, so it has four members on three machines. Seven places took "the first three" of those, and the second move recorded them as its way back.
All now call `BestThree`, which takes the owner and the earliest two that give the most machines. `MoveBesideABackup.KeepsThreeMachinesIfALaterMoveIsCancelled` shows it.
