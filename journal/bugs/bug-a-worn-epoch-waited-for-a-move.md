# A worn epoch was not renewed during a move

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A tablet got a new epoch at half of its sequence numbers only if it was at rest. In a capped move or a long repair it could use up the other half, and would then take no writes. This was found by reading.
It is now renewed whenever it serves, and keeps its move and its cap. Only the refill after an accepted loss is still waited for. `Planning.AWornEpochIsRenewedInAMoveWhichGoesOn` is the test.
