# `accept-loss` gave up a server that was loading

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: a recovery waits for every load, and for 3 s after a loading server was stopped

A tablet's one surviving disk was still being loaded. `gimbal recover` called its server "not back" and offered `accept-loss`, which emptied the slots: 500 of 500 keys were gone.

The server was sending its `LoadNotice`, but only planned absences looked at that, and only for a server that this coordinator had heard before. Notices are now kept by name.
Each step of a recovery, a dry run and the rebuilding of a map answer that the server is loading. Any server counts, since an old disk may be the best one left.

Test: the story `a-server-that-is-loading-is-not-given-up`.
