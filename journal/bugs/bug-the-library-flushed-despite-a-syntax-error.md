# The library emptied the cluster for FLUSHDB 3

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: none

`Call()` runs `FLUSHALL`, `FLUSHDB` and `DBSIZE` itself, and dropped their arguments unread. It now refuses what a server would.
The test is `ASweepWithWrongArgumentsIsRefusedAndNotBegun`.
