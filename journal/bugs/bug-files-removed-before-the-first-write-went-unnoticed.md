# Files that were removed before the first write went unnoticed

- Row: none
- State: fixed
- Found by: an independent model tester of the core with disks
- Cost: one listing of the folder at the start

Servers had loaded their folders and waited for a coordinator, and their files were removed meanwhile. They served with no alarm, `gimbal shutdown` said that all was saved, and no key came back.

The scribe took its list of files from the folder at its first write. It now also expects those that were there when it started, so the usual alarm follows and every copy is saved again.

Test: `FilesThatWereRemovedBetweenTheLoadAndTheFirstWriteAreWrittenAgain`.
