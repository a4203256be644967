# A restore went on after a recovery had taken its writes back

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: two more requests for each tablet that a tool writes to

After a crash of every server and a quick `gimbal recover`, a restore sent its next part. A list appeared without some of its middle, and the exit code was 0. Plain keys, imports and flushes could be undone alike.

Parts now have numbers, and a server refuses one that follows a gap. The number travels in the key of `SLOTLOAD`, which only named the slot, so servers of 0.2.0 take it.
And `RecoveryWatch` reads each slot's last recovery before the first write and at the end; if it has changed, the tool fails. The map's epochs would not do for the first reading, since a seed's map may be from just before a recovery.
The tests are `ALoadRefusesAPartThatFollowsAGap` and `test_a_restore_fails_if_a_recovery_took_some_of_its_writes_back`.
