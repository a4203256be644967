# A client that lacked CPU time took its own backlog for the servers' silence

- Row: none
- State: partly fixed
- Found by: a run on about a hundred machines, during [the refused feature work](../the-refused-feature-work.md)
- Cost: one poll can take longer; not measured

Threads with 50 clients each lacked CPU time, and 1.4 M requests to sound servers failed. A poll read at most 64 sockets, and then rang every alarm that was due. So replies that had long arrived were called late, repeated and timed out.

A poll now reads every socket that is ready. `ClientTest.RepliesThatWaitedForABusyThreadAreNotLate` failed before the fix.

The large run has not been repeated, so this may not have been its only cause.

We tried again with `gimbal bench`: 50 clients on one thread, which was stopped for 90 ms of every 100, sent auctions to five servers for 8 s. At 10,000 to 100,000 keys a second no request failed (C14), and at most 0.3% were sent twice (J77).
At the highest rate the generator fell 8 s behind, and served only 1,326 keys a second; that was not traced.
