# `gimbal recover` missed a new server's disk

- Row: none
- State: partly fixed
- Found by: earlier testing; it was mended in [the refused feature work](../the-refused-feature-work.md)
- Cost: one more sync when a server first joins

This was known issue D9. An empty folder got its first block up to 200 ms after its server was admitted. If the power failed meanwhile, `gimbal recover` said that disks were missing.

The block is now synced as soon as the map comes. `a-new-servers-disk-is-not-missed` failed before the fix, with three seeds of three.

**Still open.** If the power fails before that sync has ended, the folder looks like one that was not mounted. A block at start-up would leave files under a mistyped name, which then bar the right one.
Giving a server no copies until it has synced would refuse a move just after it is listed.
