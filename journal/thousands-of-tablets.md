# Failing over thousands of tablets

## The problem

The map may hold 6,144 tablets, and 3,000 moves of single slots make 6,020. With five servers of one shard, one crash then took 23 s, 27 s and,
in a third run, 57 s to fail over. In that run servers were declared down at least 8 times, and the coordinator stepped down 9 times.

The coordinator's log blamed etcd ("etcd cannot be reached"), so the size of the proposals was the first suspect. The servers' logs showed that it came
later. The first proposal, for about 3,600 tablets, reached them within 0.1 s. One shard then logged nothing for 2.3 s. Its peers called it silent, all
its tablets were proposed again with longer histories, and each round was larger than the last, until etcd timed out.

## The cause

Every seal and every install made the shard compare all its fills with all its replicas. With 4,000 of each, that is tens of millions of
lookups in a few turns. Four smaller searches were quadratic in the same way: for a tablet's handover, for a replica among those to flush, for a range
among those to free and, in the coordinator, for a tablet's status in a report.

## Options

- *Allow fewer tablets.* 2,000 would have hidden it, but a large cluster starts with 2,048.
- *Propose a failover in batches.* The last batch would wait for all the others, and the total work would be the same.
- *Look each thing up by its key.* This was chosen, and was the only one built. Nothing about the protocol changed.

With those five changes, all made at once, 50 keys could be written again 0.6 s after one crash. With the two below as well, it was 0.7 s after two crashes.
The machine had a load of 20 to 30 on 32 CPUs.

- A shard reported news every 2 ms, and each report looks at all its replicas. The spacing is now 10 µs for each replica, if that is longer.
- One event for each tablet pushed "s5 is down" out of the event log before it had been written. A round now logs 256 and counts the rest.

## What is left

A tick, a ping, a new map and the choice of the next fill to pull each still take time in proportion to the shard's tablets. The last is the largest: while
3,600 empty tablets were repaired, which took 2.2 to 3.6 s, the shards were busy mostly with that. It delays the repair, but not the failover.
