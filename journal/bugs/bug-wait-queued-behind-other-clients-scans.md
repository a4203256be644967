# WAIT queued behind other clients' scans

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: none

In a capped move, `WAIT 1 100` through the proxy took 1.5 s. The library sends commands without keys on one ordered connection to each server, where other clients' scans were held.

A server answers 2 once the connection's earlier requests have ended, and the proxy had already waited for those. It now gives that answer itself. The test is `test_wait_needs_no_server`.
Scans and flushes of one proxy thread still share that connection.
