# `gimbal recover` missed a new server's disk

- Row: D9
- State: fixed
- Found by: earlier testing; it was mended in [the refused feature work](../the-refused-feature-work.md)
- Cost: a server with an empty folder joins one sync and one report later, or 1.5 s later if its disk hangs

This was known issue D9. An empty folder got its first block up to 200 ms after its server was admitted. If the power failed meanwhile, `gimbal recover` said that disks were missing.

The block is now synced as soon as the map comes. `a-new-servers-disk-is-not-missed` failed before the fix, with three seeds of three.

That left the time of the sync itself. Now the order is reversed: a shard syncs the block on any map in which its name is free, and reports `is_blank` until then, and the coordinator admits no server that is blank.
A disk with an alarm is not waited for. It may lack acknowledged writes, so a recovery is right to miss it.

A block at start-up would leave files under a mistyped name, which then bar the right one. Admitting the server but giving it no copies would refuse a move just after it is listed.

`a-new-server-has-synced-when-it-is-admitted` failed before this, with three seeds of three.
