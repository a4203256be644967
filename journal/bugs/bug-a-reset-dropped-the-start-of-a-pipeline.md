# After a reset, a pipeline's later writes were applied without the earlier ones

- Row: none
- State: fixed
- Found by: an independent model tester, from a lead in a review of the code
- Cost: none

In a move, clients pipelined `RPUSH k 1`, `2`, `3` and so on, and reset their connections. About one list in a hundred then held `0, 152, 153`.

The shard dropped the closed connection's held requests. Later ones were still in its inbox or its backlog, found nothing to follow, and ran. Dropping a whole backlog had the same effect on the inbox.
Both now mark the connection as recalled, as sending a request back does, so nothing that was sent behind them runs.

`NothingRunsBehindAWriteThatWasDroppedWithItsConnection` shows it.
