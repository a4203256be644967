# A stop or a crash in a move put copies on two machines

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: What the target had copied is copied again, to a server on another machine.

A default move went to a backup's neighbour, and the other backup got SIGTERM or crashed. The target, its neighbour and the source went on alone, though four machines had room. Two machine crashes then lost acknowledged writes.

`KeptApart` gave up neither the owner nor one of two complete copies, and here that left it no choice. It now gives up an owner that is still filling; the fault has overtaken the move anyway.
`MoveBesideABackup.KeepsThreeMachinesIfTheOtherBackupStops` and `…Crashes` show it.
