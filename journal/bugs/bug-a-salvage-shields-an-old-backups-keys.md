# A salvage shields an old backup's keys from a newer backup

- Row: 192
- State: fixed
- Found by: an independent model tester of the tools
- Cost: a command and a note for each file that has the newest of some key in a slot. Not measured

After a loss, Monday's backup was restored together with the salvage file. A second `restore --keep-newer` added Tuesday's. It exited with 0, and all 100 keys kept Monday's values, though they were in no salvage and nobody had written them.
One salvaged key in the slot is enough.

`SendNewestOfSlot` puts the keys of all files in one `SLOTLOAD`, whose one note has the highest saved version, which is the salvage's.

The tester also reported that restoring Tuesday's backup and then Monday's brings back a key that Tuesday's has as expired. As for a deleted key (J24), nothing is left to say that it is gone. That stays open, and has no test of its own.

Each file's records now go in commands of their own. `test_a_newer_file_does_not_shield_what_was_restored_with_it` fails without that, and the tester's script passes.
