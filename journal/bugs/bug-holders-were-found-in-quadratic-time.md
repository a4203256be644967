# Finding the disks that have a tablet took time in proportion to all the tablets

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A `gimbal recover` of 6,144 tablets once deposed two coordinators. `HoldersOf` went through every holding of every shard, and was called several times for each
tablet, by the command and by `gimbal status`.

A shard lists its holdings in slot order, so they are now found by a binary search. `Holders.AreFoundWithoutLookingAtEveryHolding` compares the CPU time among 8 holdings and among 8,192, and fails with a linear search, which took 20 times as long.

We did not reproduce the deposals. Standbys now also [wait longer for a busy successor](bug-quick-reads-hid-slow-writes.md).
