# Read-only scripts and costly reads waited for a silent member

- Row: none
- State: fixed
- Found by: an independent model tester of the core
- Cost: a costly read whose entry is overdue is run twice; a read-only script keeps its arguments until it is answered; not measured

While a backup was paused, a `GET` of a key that was being written took 1 ms. `EVAL_RO`, a read-only `TRANSACT` and an `MGET` of 3,000 keys waited for the failover.

Scripts and transactions do not name all their keys, and were therefore taken for scans, though they can carry none. They now count as reads of keys.
And [the second run](../reads-outlast-a-silent-member.md) of an overdue read had only a turn's 0.2 ms. One that needs more now goes to the lane of costly requests, and its connection's later reads go behind it, so other connections' cheap reads do not wait for it.

`story/scripts-and-costly-reads-outlast-a-silent-member` fails without the fix.
