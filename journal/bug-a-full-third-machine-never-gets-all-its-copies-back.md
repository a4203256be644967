# A third machine that was over 90% full does not get all its copies back after a restart

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

Three machines had three, three and one servers, and the single one was 92% full. After its SIGTERM, copies shared the other two machines. After its restart, one tablet stayed so for good, and
[no server was ready](bug-copies-shared-a-machine-in-a-healthy-cluster.md), so a rolling restart could not go on. At 86% it passes.

Writes may fill a server further than a copy may, and a copy that is not a repair stops at 90%. A fix must let both the coordinator and the server's reservation treat the parting of copies as a repair. It has not been tried.
`tests/known/scripts/restart_of_a_full_third_machine_never_gets_ready.py` shows it.
