# A move with new backups put all three copies on one machine

- Row: L2
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: Such a move is refused.

With four servers on one machine and one on each of two others, `gimbal move --new-backups` chose the three servers that had no copy, which were all on the first machine, and exited with 0.
That one machine's crash lost the keys.

The planner never compared the new members' machines with the old ones'. It now refuses a move that would leave any tablet on fewer machines. A move has no `--force`, because the copies would be
parted again at once; a move without `--new-backups` replaces the member on the target's machine, and so is never refused for this. For drains see [the wider bug](bug-copies-shared-a-machine-in-a-healthy-cluster.md).

`Machines.NewBackupsThatWouldShareOneAreRefused` was seen to fail without the check.
