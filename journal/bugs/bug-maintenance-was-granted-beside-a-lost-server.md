# Maintenance was granted beside a lost server

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: `gimbal maintenance` and `gimbal restart` are refused until the repair of the server's tablets has ended.

With one server down and not yet replaced, `gimbal maintenance` of another was granted. It said that the tablets survive one more crash, though some would have had one copy.

The check counted only planned absences. It now also counts holders that are down or have hung up, until their copies are made again. `Waves.MaintenanceIsRefusedUntilALostCopyIsReplaced` shows it.
