# Stand-ins filled their servers with tombstones

- Row: none
- State: partly fixed
- Found by: an independent model tester of moves
- Cost: such a tablet is copied, and the server that was away does not get that seat back

In a maintenance, short-lived keys took every server of a cluster that held 4 MiB to its limit, and writes got `OOM` until the maintenance ended.

A stand-in never pulled, and only a complete copy drops its tombstones. It now [begins its copy](../a-bound-on-tombstones.md) when they outweigh what it lacks, or crowd its server. So it takes about as much as a whole copy at most.
A stand-in whose server could not hold the whole copy still filled it, and never said so. It now reports that it lacks memory, and the coordinator moves other tablets off that server: `story/a-crowded-stand-in-gets-room-for-its-copy` failed with 4 seeds of 4 before.
If there is nowhere to move them it still fills up, as it can with new records: `known/short-lived-keys-do-not-fill-a-small-stand-in`.

`story/short-lived-keys-do-not-fill-a-stand-in` got `OOM` without the fix. The tester's run now ends with 4 MiB on each server, after 600,000 keys.
