# The cleaner stalled the survivors of a crash

- Row: H13
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: on a nearly full server, very large writes in every turn may outrun the cleaner and get `OOM` for a moment; not measured

In a cluster that was 82% full, one crash stopped every survivor, and they were declared down too. `Store::WorkUrgently` ran up to eight
slices for each write since it last ran, and that can be millions. When the repair's reservation took the free room, one turn cleaned all of
the shard's memory.

A call now runs at most 128 slices for the writes. What is left stays urgent, and so gets a slice in every turn.

`Stalls.AReservationOfAllTheRoomIsCleanedForInManyTurns` fails without the fix.
