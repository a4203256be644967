# A capped move kept copies on two machines

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: Such tablets move at full speed, whatever `--max-rate` or a pause says.

A capped move was given while the third machine was down. When that returned, the move's tablets took writes on two machines for as long as the move lasted.

Parting sees only tablets at rest. The writes now go to [a log member](../writes-beside-a-full-third-machine.md#log-members), and a tablet that could be parted counts as awaited, as in a drain, which lifts its cap or pause.
`Machines.APausedMoveDoesNotKeepCopiesFromBeingParted` shows it.
