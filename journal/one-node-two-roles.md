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
4. Built, and later removed (commit 416d629): the standard reply, except for the libraries known to need another. redis-py records an entry's
   primary at once but its replicas only inside its loop over the slots, so it is first sent one empty range for each owner, and
   keeps its reads from backups. node-redis and GLIDE are sent owners only, and lose them.

5. **Chosen**: the standard reply for everyone, and [documents](../docs/clients.md) that say how to reach every node.

**Why 4 went.** Libraries name themselves with `CLIENT SETINFO`, but Debian's redis-py 4.3.4 does not, and was known by the bare
`INFO` that it sends before `CLUSTER SLOTS`. So any tool that did the same was sent ranges that end before they begin. A map must not
depend on a guess at who is asking.

**What 5 costs.** On five servers of two shards redis-py sees two primaries, and its plain `scan_iter()` found 45 keys of 200; with
`target_nodes="all"`, all of them. That is a real trap, and only option 2 removes it. It is the next thing to build for stock clients.

Jedis, Lettuce and go-redis have not been run.
