# Costly requests on multiplexed connections stalled a shard

- Row: S3
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: an allocation or two whenever a task enters a lane, which is not measured; a connection may have only 16 unanswered requests while its shard has 65,536

Sixteen multiplexed connections of a read-only user put up to 65,536 tasks into the lane of costly requests, and hung up. Each removal
searched the whole lane, all in one turn, and the server was declared down.

A lane is now a list of connections, each with a list of its tasks, and a task leaves it in constant time. The forwarded requests of all a
shard's connections are bounded together, for writes as well as reads, since those that time out together are dropped in one turn.

`RunQueue.ATaskLeavesALongLaneAtOnce` and `ACrowdOfMultiplexedConnectionsHasOnlySoManyRequestsUnanswered` fail without the fix.

In one run, 400 ordinary connections that each sent a hundred `SETRANGE`s of 1 MB and then closed kept a `PING` waiting for 0.1 s at most.
