# One node, two roles

**Problem.** A Redis node is a primary or a replica. A Gimbal shard owns some tablets and backs up others, so `CLUSTER SLOTS` shows
one address in both roles. Routing by key works in every client. But clients also build a list of primaries, for `SCAN`, `DBSIZE`
and `FLUSHALL` over the cluster, and get it wrong without a word. Feast cleans up with exactly such a scan.

- redis-py and node-redis list a node under the role that they first see it in (read in their source). By that rule, a fresh
  cluster of five shards has **one** primary.
- GLIDE's cluster scan left out 43 keys, about two thirds, in the first run of `tests/clients`. Reading the other clients had not
  led us to expect that. Its scan appears to count a node's replica slots as done.
- ioredis prefers the primary role, and needs nothing.

**Options.**
1. Order the entries so that each node is first seen as a primary. Impossible: the first entry has replicas.
2. Give each shard a second port for its role as a backup. This is the clean model, and would fix clients that we have not tried.
   It doubles every client's connections and changes the layout of ports. Not built.
3. Leave backups out for everyone. Then no stock client could read from them.
4. **Chosen** (commit 416d629): the standard reply, except for the libraries known to need another. redis-py records an entry's
   primary at once but its replicas only inside its loop over the slots, so it is first sent one empty range for each owner, and
   keeps its reads from backups. node-redis and GLIDE are sent owners only, and lose them.

Libraries name themselves with `CLIENT SETINFO`. Debian's redis-py 4.3.4 does not, and is known by the bare `INFO` that it sends
before `CLUSTER SLOTS`. That is a fingerprint, and ugly; any other nameless client that does the same gets the empty ranges too.

**Not solved.** Jedis, Lettuce and go-redis have not been run. redis-py 4.3.4 keeps a node's role when it reloads the map, so a
server that it first saw with backups only stays a replica until a `MOVED` names it. If more clients turn up, build option 2.
