# Finding the disks that have a tablet took time in proportion to all the tablets

- Row: none
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: none

A `gimbal recover` of 6,144 tablets once deposed two coordinators. `HoldersOf` went through every holding of every shard, and was called several times for each
tablet, by the command and by `gimbal status`.

A shard lists its holdings in slot order, so they are now found by a binary search. We did not reproduce the deposals or measure the gain, and no test fails without the change.
