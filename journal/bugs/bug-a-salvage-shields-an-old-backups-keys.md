# A salvage shields an old backup's keys from a newer backup

- Row: none
- State: open
- Found by: an independent model tester of the tools
- Cost: none yet

After a loss, Monday's backup was restored together with the salvage file. A second `restore --keep-newer` added Tuesday's. It exited with 0, and all 100 keys kept Monday's values, though they were in no salvage and nobody had written them.
One salvaged key in the slot is enough.

By reading, `SendNewestOfSlot` puts the keys of all files in one `SLOTLOAD`, whose one note has the highest saved version, which is the salvage's. No fix has been tried; the one to try is a run of records for each file.

The tester also reported that restoring Tuesday's backup and then Monday's brings back a key that Tuesday's has as expired. That has no test.

Expected failure: `tests/open/scripts/salvage_shields_an_old_backups_keys.py`.
