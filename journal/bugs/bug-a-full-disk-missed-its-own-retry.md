# A full disk missed the file of its own failed try

- Row: none
- State: fixed
- Found by: an independent model tester of the core with disks
- Cost: none

Three full disks asked for 181 MiB each. Given 183, each said that a file "has been removed", wasted the round, and asked again. 0.2.0 caught up.

After a failure the scribe lists its folder, and then creates a file. That removes the file of the last try, if it was never synced. The new check for removed files then missed it.
The scribe now forgets that file. `MemoryFolder` had never removed it, so no unit test or simulated run could see this. It now does, and three older tests of full disks then failed without the fix.

Test: `DoesNotMissTheFileOfItsOwnFailedTry`.
