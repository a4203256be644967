# One node, two roles

[One node for each server](one-node-for-each-server.md) has since replaced the addresses that this entry chose.

**Problem.** A Redis node is a primary or a replica. A Gimbal shard owns some tablets and backs up others, so `CLUSTER SLOTS` at first
showed one address in both roles. Routing by key worked in every client. But clients also build a list of primaries, for `SCAN`, `DBSIZE`
and `FLUSHALL` over the cluster, and got it wrong without a word. Feast cleans up with exactly such a scan.

- redis-py and node-redis list a node under the role that they first see it in (read in their source). By that rule, a fresh
  cluster of five shards has **one** primary.
- GLIDE's cluster scan left out 43 keys, about two thirds, in the first run of `tests/clients`. Reading the other clients had not
  led us to expect that. Its source shows why: after scanning an address it counts all slots that list it as done.
- ioredis prefers the primary role, and needs nothing.

**Options.**
1. Order the entries so that each node is first seen as a primary. Impossible: the first entry has replicas.
2. Leave backups out for everyone. Then no stock client could read from them.
3. Built (416d629), and removed (aace56a): the standard reply, except for the libraries known to need another. Libraries name
   themselves with `CLIENT SETINFO`, but Debian's redis-py 4.3.4 does not, and was known by the bare `INFO` that it sends first. So any
   tool that did the same was sent ranges that end before they begin. A map must not depend on a guess at who is asking.
4. Built (aace56a), and removed: the standard reply, and documents that say to ask every node. On five servers of two shards
   redis-py saw two primaries, and its plain `scan_iter()` found 45 keys of 200. A documented trap is still a trap.
5. **Chosen: a second address and id for each shard's role as a backup.** All four libraries then find, count and delete every key in
   their usual way, also after a move and a failover (`tests/clients`). It costs a second connection to each shard for clients that
   use replicas or connect to all nodes. Gimbal's own client reads `GIMBAL MAP`, which names only the first address.

**Where the address comes from.** A server has `2 * threads + 2` ports, all in use, and users' firewalls and layouts rely on that
number. So the shard's port for peers serves clients too. A peer's second byte is 0 or 1, the high byte of a short frame's length, and
a request is text; the first byte alone would not do, since a frame of 42 bytes starts with `*`. Every connection starts as a client's,
so TLS and the limits on strangers exist once, and one that stays silent is not dropped as a slow peer would be. A peer's stream is
then moved to the mesh, buffers and TLS state included. The price is that a firewall can no longer keep clients from that port; the
secret does. Not built: one port for all of a server's peers, which would put a hand-over between threads into every redial.

**What the second address answers.** Commands on keys run exactly as at the first, so a stale address is never worse than a fresh one.
`SCAN` was the hard case:

| `SCAN` at a backup lists | trouble |
|---|---|
| the slots that it backs up, as in Redis | GLIDE keeps one set of replicas for each primary, from its first range (read in its source), and would count slots as scanned that this backup never had |
| the slots that its shard owns | the same, and a client that asks every node counts each key twice |
| nothing | a client that scans replicas instead of primaries finds nothing |
| **nothing, but an error after `READONLY`** | chosen: such a client has sent `READONLY`, so it fails aloud, and all others get exact answers |

`CLUSTER NODES` gives a replica exactly one primary. Listing each backup under its own shard's primary would be well-formed, but would
send libraries that learn from it to "replicas" that take no load off the owner. So it lists primaries, and the node that is asked.

Jedis, Lettuce and go-redis have not been run.
