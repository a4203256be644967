# A proxy that was frozen with its clock applied a write twice

- Row: none
- State: fixed
- Found by: an independent tester
- Cost: if another machine, which has been up for longer, takes over a server's address, a write that may have been applied elsewhere and is repeated there just then ends as uncertain

A write was applied and its reply lost. The proxy was then frozen for 85 s together with its monotonic clock, as a virtual machine can be. It woke, repeated the write, and overwrote a later one.
That breaks the assumption about clocks, but the documents said that only reads depend on it.

[A write's deadline](bug-a-delayed-repeat-ran-as-a-new-write.md) is set on the client's clock, and each new connection turned it afresh into one on the server's.

The client now compares each reading of a server's clock with the one before, across connections. If the server's has gained over 5 s, a write that began earlier and may have been applied is sent with a deadline that has passed.
This cannot help at a server whose clock the client has never read before, which stays under the assumption. A client reads it whenever it connects, and connects to each server ahead of need.

`ARepeatIsOutOfTimeIfTheClientsClockHasStoodStill` shows it.
