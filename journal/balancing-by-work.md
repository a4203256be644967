# Balancing by work

**Problem.** The balancer counted requests at owners, each as one. But a write costs several reads, about half of it at the backups, and a read runs on its connection's thread, whichever shard has the slot.
So the backups of a hot range stayed overloaded, while slots were copied between shards for reads that did not run there.

**Choice.** Work is counted for each slot and role, in reads. A write is 3 at its owner and 1.5 at each backup. Those are estimates: a read costs about 7 µs, and a write over its three copies between 35 and 100,
depending on how well it batches. Beyond 1,400 a second a slot's writes share packets, and count 0.25 at a backup; otherwise one hot counter would empty three servers.
Three quarters of a read, and as much of a write, are charged to all of the server's threads alike.

We do not steer by busy time. It grows more slowly than the work, shows nothing beyond saturation, wanders when a host takes CPU time away, and does not say which slots to move.
It only decides when [a hot key](hot-keys.md) saturates a server. Reads at backups are not counted, since the clients that send them leave a slow copy by themselves.

## What each change gains

These are from the [coordinator's model](placing-slots-on-servers.md) at 60 x 8, with one write for eight reads. Each minute another region of 800 to 3,200 slots gets half of all requests, while a server crashes and six join and leave.
Each row is one run of six shifts, and adds to the row before. All are judged by the new measure of work, so they show that the balancer reaches its aim, and not that the estimates are right.

| the worst of six shifts | busiest server | busiest shard | tablets | peers of a shard | in all: slots copied | steps among shards |
|---|---|---|---|---|---|---|
| requests at owners | 1.87 | 3.48 | 5,047 | 17.9 | 60,700 | 6,400 |
| writes weigh 3, and threads share reads | 1.96 | 5.08 | 4,358 | 16.4 | 47,500 | 4,600 |
| backups count | 1.06 | 3.29 | 5,092 | 15.4 | 74,800 | 7,400 |
| shards are dealt to more coarsely, and only once the servers rest; gathering begins later | 1.11 | 3.46 | 5,132 | 17.1 | 69,400 | 5,300 |
| a new copy prefers a shard that is linked to its other members | 1.11 | 1.24 | 3,807 | 9.6 | 54,400 | 3,500 |

Until the last row the map reached its limit on tablets, after which no hot tablet could be split. Each copy went to the shard with least data, so neighbouring tablets never had the same three shards, and could not be merged.
Also preferring the shard of the tablet before halved the steps among shards, from 2,450 to 1,260 in five shifts.

## What failed

- **Total work alone.** A server could fill its share with backing up, and own nothing of a hot range; the busiest owner kept 1.7 of the mean. That is right only if the estimates are exact, so owners' work is evened out as well.
- **Letting shards differ by 15%**, as in the last two rows, left one at 1.17 of the mean in a small cluster. It is 8%, for about half as many steps again.
- **Splitting a hot tablet into half as many parts** for its new owner changed nothing.
