# EXEC ran after a WATCH that got CROSSSLOT

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: a program that goes on after such an error must send `UNWATCH`, or its next `EXEC` in one of those slots gets `EXECABORT`

A client that had pipelined `WATCH a b` with its transaction had that run unguarded. A failed watch was noted only by the command's handler, which a request that fails its checks never reaches.
`NOPERM` and a key that is too large did the same. It is now noted where any failed check is.

The first version stopped the next `EXEC` in any slot, and a model tester showed that failing the next user of a pool. The slots are now kept.

`RunsNoTransactionWhoseWatchFailedItsChecks` shows it.
