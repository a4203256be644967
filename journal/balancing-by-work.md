# Balancing by work

**This is not in the product yet.** Commit b2d2d1f1 has it, and the next takes it out again, because it has not been through the full tests. It lost no comparison.

**Problem.** The balancer counted requests at owners, each as one. But a write costs several reads, about half of it at the backups; Gimbal's client reads at backups;
and a read now runs on its connection's thread, whichever shard has the slot.

**Choice.** Work is counted for each slot and role, in reads. A write is 3 at its owner and 1.5 at each backup. Those are estimates: a read costs about 7 µs, and a write over its three copies between 35 and 100,
depending on how well it batches. The coordinator can count reads at backups, but servers do not report them yet. With those reports
`story/a-granted-copy-is-not-stopped-by-garbage` failed for 5 seeds of 20, the first among them; without them it fails for about 3, and the cause is not known.
 A quarter of a read is charged to the slot's shard, for reads that are costly or must wait, and the rest to all threads alike.

We did not steer by busy time. It grows more slowly than the work, shows nothing beyond saturation, wanders when a host takes CPU time away, and does not say which slots to move.
It decides one thing: a shard that is 90% busy, with twice its share, is relieved at once, and its data then counts for nothing.

These are from the coordinator's model at 60 x 8, where a region of 400 to 3,200 slots gets half of all requests. Each row is eight shifts of one run.

| | busiest server | busiest shard | steps among shards, each shift | slots copied, in a shift with no other event |
|---|---|---|---|---|
| only reads, each charged to its owner's shard | 1.06 to 1.10 | 1.15 to 1.38 | 726 to 1,415 | 1,265 to 3,522 |
| by work, with one write for eight reads | 1.04 to 1.07 | 1.18 to 1.26 | 332 to 915 | 4,406 to 6,392 |

Each row is judged by its own measure of work. Counting backups has a price: handovers no longer even a hot region out, so about a tenth of the cluster's copies move in such a shift.

**Owners' work is evened out as well.** With total work alone, a server could fill its share with backing up and own nothing of a hot range; the busiest owner had up to 1.26 of the mean requests.
That would be right only if the estimates above were exact.

**One hot key** stays where it is. Under Zipf 0.99 its server has 2.2 of the mean work after balancing, and 3.0 before. In the model the other slots have left a saturated shard within 2 s.
Their work is slight beside the key's, so by the ordinary weights moving their data might not pay, though all of their writes are late.

**An operator's move** is cut for the target's shards by work and data alike, where it used to go by slots.

**Tried and removed.** An uneven shard also set its server's balancing going, since a handover copies nothing. That held servers within 1.05 instead of 1.12, which nobody needs.
