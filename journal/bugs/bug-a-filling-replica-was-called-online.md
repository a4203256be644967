# CLUSTER SHARDS called a filling replica online

- Row: none
- State: fixed
- Found by: a model developer, by reading
- Cost: a client that heeds `health` does not read from that replica until it has its copies

This was J35. Every node's `health` was `online`, so a tool could take a replica that was still copying for a whole one.

A replica is now `loading` while it fills any tablet of its primary, as in Redis. A filling primary stays `online`: it serves all its slots, and clients have no other node to write to.

The test is `AReplicaThatIsBeingFilledIsLoading`.
