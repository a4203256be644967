# A cancel silently left waves at the target

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: A cancel may be told to try again for the few milliseconds in which a wave arrives, which the command does by itself.

`gimbal cancel` said "Cancelled", but a wave stayed at the target if one of its backups had been restarted. So did 2 of 111 random cancels with no fault, both through the backups.

It skipped every leg that had been split, or whose members were not exactly the planned incarnations. It now goes by tablets: each that the target owns goes back to the servers of its earlier names, or the move ends as `overtaken` and says which cannot.
A wave through the backups also has a last epoch in which its source has freed it already. A cancel then kept the target's copy, and now waits for that epoch to settle.
`OneWaveHasArrived.ACancel…` and `Waves.ACancelWaitsForAWaveThatItsSourceHasJustFreed` show it. The random cancels were not run again.
