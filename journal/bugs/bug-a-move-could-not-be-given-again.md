# A move to a backup's neighbour could not be given again

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: none

Giving the move again, to raise its cap, was refused with "copies would share a machine", which was false.

`Placement::HandOver` began from the first three of the move's four members, as [a cancel did](bug-a-cancel-put-copies-on-two-machines.md), and has the same fix. `MoveBesideABackup.CanBeGivenAgain` shows it.
