# A SLOTCOUNT behind many pending writes was not woken

- Row: none
- State: fixed
- Found by: reading the code
- Cost: none

[A count waits](bug-slot-commands-missed-earlier-writes.md) if more than 50,000 records are pending in its tablet. Nothing woke it when they committed, unless they had filled the owner's log, so it waited for its timeout.

The replica now notes its last entry when it holds such a request, and wakes the tablet's requests once that entry is applied.
`ACountBehindManyPendingWritesIsAnsweredOnceTheyCommit` fails without the fix. It tests an owner; a backup runs the same code.
