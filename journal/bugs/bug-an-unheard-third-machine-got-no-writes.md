# A third machine that the coordinator could not hear got no writes

- Row: none
- State: fixed
- Found by: a model's reading of `ChooseLogMembers`
- Cost: a server that the coordinator cannot hear or dial may be seated, so its next fault holds those tablets up; not measured

Only the coordinator's link to one server of the third machine was cut, and that server's neighbour crashed. The repair put copies on the other two machines, and those tablets acknowledged writes there for as long as the cut lasted.
The third machine was up, and all its peers reached it.

`MustRefuse` and `ChooseLogMembers` each had a list of the servers that count. The first saw room on the unheard server, and refused nothing. The second took only willing servers, and seated nobody.
A server behind a firewall, which the coordinator hears but cannot dial, fell into the same gap.

Such a server now gets the seat if no better one can. `Correct` then checks the rule itself: if some server counts and none is seated, the tablet refuses writes.
Only a server that awaits its verdict, or a newcomer that has never been reached, does not count, since a seat for it would stop the writes.

`Machines.OneThatOnlyTheCoordinatorCannotHearGetsEveryWrite` and `Machines.AnUnheardServersRoomDoesNotExcuseWritesOnTwo` failed before. The firewall has no test.
