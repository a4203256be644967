# The membership lease

## The problem

Three of seven servers were cut off together, with a client. The operator accepted their loss, and both sides served: the old one gave a stale read, and acknowledged a write that was then lost.
[An earlier entry](bugs/bug-a-move-during-a-recovery-made-two-owners.md) says that this has no fix, since such servers cannot be told from a cluster whose coordinators are down. That was wrong: in such a cluster the other servers still answer.

## The options

| who renews the lease | verdict |
|---|---|
| Only the coordinator | A cluster must serve without one. |
| Always a majority of the servers | Every shard would keep a connection to every server. |
| A fixed few servers | A minority that has most of those would never stop. |
| The coordinator; after 3 s without it, any server that has heard it, or half of the servers | Chosen. |

A server that has heard the coordinator counts, or an owner that reaches only its backups would stop, and nobody would replace it: they still hear it.
Exactly half is enough, so that the sound tablets of an evenly split cluster go on. An operator who gives up half of the servers must stop them first.

The answer says whether the asker is down, and not whether its map is the latest. In a large cluster that keeps changing, a shard's map is always a little behind.

`gimbal accept-loss` waits 5.25 s from when every server that the coordinator hears has the map in which the members are down. It waits for servers that seem to have crashed as well, since a firewall can reset a connection too.

## What it costs

Each shard asks each coordinator twice a second. A write reads the clock once more, and a read makes one more comparison; neither was measured.
Without coordinators, each shard asks every server every 3 s, which has not been tried with more than ten servers. If more than half of the servers fail as well, the rest stop.
