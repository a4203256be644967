# SLOTFLUSH, SLOTDUMP and SLOTCOUNT missed their connection's earlier writes

- Row: W9
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: `SLOTDUMP` and `SLOTFLUSH` are refused in `MULTI` and `TRANSACT`, and `SLOTCOUNT` in `TRANSACT` too

`SET` and `SLOTFLUSH` in one transaction reported the end of the slot and left the key. A pipelined `SET` and `SLOTCOUNT` counted 0.
A scan lists the store and the pending log, but not its own transaction's writes; and a count looked only at the store.

The three commands are now refused inside a transaction, where none of Gimbal's tools used them. A count that follows a write of its
connection, or that runs at a backup, also counts what the pending entries add and delete, and its reply waits for the last of them to commit.
If the epoch ends first it gets `TRYAGAIN`, because a handover that splits the tablet may keep that entry and drop an earlier one. A count also keeps
its place among the connection's held requests for any slot. Behind more than 50,000 pending records it waits instead of counting them.

`Slots.NoTransactionListsOrCountsKeys` and the story `a-count-sees-pending-writes` fail without the fix.
