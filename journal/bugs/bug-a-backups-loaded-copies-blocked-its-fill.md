# After several power cuts, a backup's loaded copies blocked its own fill

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a backup that lacks memory in a recovery frees its loaded copies of a whole tablet at once, and not slot by slot

Three servers had one slot of half their memory, and the power failed five times in a row under load. After the last recovery the owner was complete, but one backup or both stayed filling for good,
with nearly all of their memory used. `gimbal recover` did not end. Nothing was lost.

Each interrupted recovery leaves a backup an unfinished copy, which it loads beside its complete one. None of those is of use to it once the next decider is complete, and it freed them when a pull showed that.
But a fill that is refused its reservation, or has no room at all, does not pull. So the memory that it waited for was held by copies that only a pull could free.

A fill that lacks memory now also frees them when it is told the tablet's size, if the map shows that the decider is complete. The members still do so in turn, so the slot stays on as many servers as before.
A full backup that waits for its turn reports that it lacks memory, and may be replaced if there is another server.

`story/backups-make-way-in-a-second-recovery` fails without that, at two of its first three seeds.
`tests/known/mended/server_does_not_start_after_cuts_in_a_recovery.py` left backups stuck in two of nine runs before the fix, and in none of twelve after it.
In one of those twelve it was the decider that waited for memory, which is [still open](bug-a-second-recovery-needed-a-slot-twice.md).
