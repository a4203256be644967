# A restart seated stand-ins on two machines

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: The neighbour of a server that is away holds all of the new writes to its tablets.

On three machines that were 53% full, `gimbal restart` put 4 of 24 tablets on two machines. Their crash lost acknowledged writes.

The restarted server's neighbour did not count as a third machine unless it would accept the whole tablet, though a stand-in copies nothing. `Placement::Need::kStandIn` leaves that question out.
Ranking stand-ins with a size of 0 would also have done so, but would not prefer the emptier of two neighbours. `Machines.StandInsKeepTheirAbsenteesMachineThoughItHasNoRoomForTheirTablets` shows it.
