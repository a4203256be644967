# A wide move deposed every coordinator

- Row: H11
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A move of 6,000 tablets had its record, which has a leg for each tablet, encoded once for each tablet that settled. The round took over a second, a standby took over, and began the same round.
A record is now only noted as changed, and is encoded once when a batch is taken. `Planning.AMovesRecordIsNotSavedOnceForEachTablet` counts that.
