# A plain restore kept a key whose saved record had expired

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: one more lookup for each expired record. A plain restore now deletes a key that was written after the backup, if the backup's record of it has expired; `--keep-newer` keeps it

A key with an expiry was backed up, and then overwritten with a bad value that had none. A restore after that expiry exited with 0, and the bad value was served for good. A second earlier it would have left no key.

`SLOTLOAD REPLACE` passed over expired records, since [the fix for `--keep-newer`](bug-restore-kept-what-an-expired-record-had-replaced.md) deleted only keys that it had looked up to compare versions.
It now deletes the key, as Redis's `RESTORE` with `REPLACE` does. `Slots.ALoadThatReplacesKeysDeletesThemIfTheSavedOnesHaveExpired` fails without that, and the tester's script passes.
