# A rolling upgrade under WAITAOF lost writes

- Row: none
- State: fixed
- Found by: an independent model tester of the documented steps
- Cost: none measured

Clients sent `WAITAOF` during `gimbal restart` from 0.2.0, and copies came out without acknowledged writes. By [the bug of 0.2.0](bug-waitaof-made-a-returning-backup-skip-writes.md), the stopping server advanced a sealed copy past an entry that it lacked.
It saved that, and the new program believed the file.

After a clean stop, a load now takes a copy only as far as its last write or its tablet's last commit point. Such a copy has all its pending entries, so it can still catch up with any commit point of its epoch.
The files do not say which program wrote them, so this holds for all. A mark would have needed a new format.

The test is `ACleanStop.TakesACopyNoFurtherThanItsEntriesAndCommitPoints`. The tester's upgrade of the real 0.2.0 then lost nothing in 11 runs of 11.

A server that stalls or crashes while it still runs 0.2.0 has that version's bug, as it had before the upgrade. So the changelog still says to stop `WAITAOF`.
