# A third machine that was over 90% full did not get all its copies back after a restart

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: availability: parting copies may fill the third machine's servers to 98.8%, and writes then soon get `OOM`

Three machines had three, three and one servers, and the single one was 92% full. After its SIGTERM, copies shared the other two machines. After its restart, one tablet stayed so for good, and
[no server was ready](bug-copies-shared-a-machine-in-a-healthy-cluster.md), so a rolling restart could not go on. At 86% it passed.

Writes may fill a server further than a copy may, and a copy that was not a repair stopped at 90%.

Parting now counts as a repair. `MemoryAccount::LevelForParting` finds how full the other machines must get for all the copies to be parted, and the balancer goes that far. If there is no such level it stops at 90%,
as a repair that cannot end does. Near the limit it takes small pieces, since it only estimates their size. The server grants such a copy its room at once (`PartsCopies`); one of the older format does so after 5 s.

The story `a-nearly-full-machine-gets-all-its-copies-back` fails without the fix, and the tester's script passed with it. `a-machine-that-cannot-hold-every-copy-keeps-its-room-to-serve` checks the other side.
