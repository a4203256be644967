# Faults on the last paths of 0.4.0

A model that wrote none of the code ran the scripts that show 0.3.0's faults and cliffs, traced two loose ends, and tried the last changes on real processes. The verdicts are that model's.

## The six cliffs

The scripts that first showed them ran unchanged on `e3157e1a`, side by side on separate CPUs of a quiet machine with 32. **Each held in three runs of three**, with no wrong answer.

| scene | CPUs | the three runs |
|---|---|---|
| a backup pauses for 1 s in a move | 2 | every slot arrived |
| five restarts among 60, amid limps | 5 | 3, 3, 3 s |
| a hot server among 60, amid limps | 5 | relieved after 6, 6, 2 s |
| growth by half, in the same script | | the new third had 30% of the data after 16, 15, 16 s |
| a crash among 18, on links that are 68% full | 5 | Nobody was found limping, and no request failed. **But 21, 51 and 39% of the auctions were still late after 75 s**, against 6, 2 and 6% before. The script does not judge that. |
| three times the load on links, for 15 s | 5 | No member changed. In the next 10 s no request failed, and 1.1, 0.1 and 0.1% of the auctions were late. |
| 16 callers ask for the status of 340 servers | 10 | 15 outages of 0.7 to 0.8 s, and no takeover |

Every server had one shard.

### "Wrong or missing" was missing

On starved CPUs the balancer's script had [twice failed its final reading](slowness-is-a-lack-of-capacity.md#operations-amid-noise). That reading counts no answer as a fault, and stops at the first.
With 90 servers on one CPU beside two spinners it failed again: 469 faults, of which the five listed were a server that did not answer. Given twelve CPUs, the same cluster then returned all 1,000,000 keys rightly.
In a run before that one, the second reading stayed on the starved CPU, and failed as the first did. Two more ended because the coordinator did not answer.

## The scripts of 0.3.0's faults

On `e3157e1a`, all twelve scripts about imports passed, as they do on 0.3.0. So did nine of the ten about stops, etcd, connections, memory limits and GLIDE.

The tenth sends SIGTERM to one machine of three, writes 1,000 keys, and crashes the other two. The stopped servers now save their copies and exit, which [counts as a crash](keeping-the-third-machine.md#what-is-left), so the script makes three.

| form | of 20,000 older keys, lost | of the 1,000 |
|---|---|---|
| unchanged: both other machines lose their disks | 0; all on 0.3.0 | **1,000** |
| they keep their disks, and crash at once after the writes | 0 | **1,000**, as in a power cut |
| the same, 2 s after the writes | 0 | 0 |
| the third machine has started again, but is not ready | 0 | **781** |
| its `/readyz` says that it is; three runs | 0 | 0 |
| only one other machine is lost | 0 | 0 |
| no server has a disk, so the stopped ones wait for heirs | 0 | 0 |

Each bold loss has three machines out at once, which is beyond the promise.

## The feed's two gaps

They [had not been traced](faults-on-the-second-paths-of-0-4-0.md#not-covered), and that run's logs are gone. **They were no loss:** the reader was told, as is promised, and that run's judges found no write lost or skipped in silence.
Two causes fit. [A needless gap](a-change-feed.md#undecided-entries-out-of-order) after two quick moves was mended only after that run. And a gap is due once all of a slot's servers have ended, even one at a time, while the reader was away.

A new run with that seed had no gap. One with more kills (87011) had 299, and after their snapshots the feed's copy equalled the cluster. The 18 of its first reader were traced: each slot's three servers had been killed in turn during the reader's absence.

## Fixed addresses for replicas

node-redis and ioredis read counters at replicas. Each read had to lie between what had been acknowledged before it and what had been sent. Another judge compared `CLUSTER SLOTS` between servers that had one map.

Four runs on `3b145463` had one to four shards a server, 2,052 moves, crashes, cuts, restarts, drains and an upgrade from 0.3.0. None of 700,000 reads was stale, no address was in two groups, and the servers always agreed.
In 573 moves without faults neither library had an error; on `e3157e1a` node-redis had five in 172. It still has some when a server restarts, crashes or is drained.

| found | state |
|---|---|
| While ioredis loaded its map, a replica relayed a read that was behind a refused write of its slot. ioredis repeats such a pipeline whole, so by its source no application would have seen that. | Mended in `f9c27f2e`: 0 such reads, after 314. |
| [A slot that comes back reorders a pipeline](bugs/bug-a-slot-that-came-back-reordered-a-pipeline.md) of ioredis too, if that also reads the slot. A client that gave ioredis's name saw it four times, once on `e3157e1a`, with several handovers a second. | open |

## On starved CPUs

Five scenarios of the check from outside ran on `3b145463` at a low priority, with a load of 165 on 32 CPUs (seed 474111). None had a wrong answer. `spot` and `spot2` passed; `full`, `sigterm` and `sigterm-no-disk` failed on time, with outages of 6, 26 and 48 s.
The last then ran beside 0.3.0, with a load of 130. Both failed on time, with outages of 26 and 19 s.

## After the last change

[The check from outside](earlier-checks.md) ran whole on `0b3f750f`. Eight more runs, on the same program, used [the judges of the last check](faults-on-the-third-paths-of-0-4-0.md#what-was-promised-and-how-it-was-judged) and those above. They shared 20 CPUs.
**None had a lost write or a wrong answer, and each ended with equal copies.**

| aimed at | seed | |
|---|---|---|
| most faults, and the feed; one CPU for each server | 322301 | 300,000 writes in the feed, and no gap |
| the loss of a zone, also in a restart | 565541 | see below |
| to and from 0.3.0 | 956201 | Two requests took 3 s, at a server that was paused. |
| restarts without disks, in moves and with two crashes | 903071 | Kept memory was adopted 25 times. |
| repairs from a last copy, on narrow links and in overloads | 242561 | |
| libraries at replicas, under faults | 581561 | |
| redis-py's two clients, ruby-redis, ioredis and node-redis, in moves alone | 784241 | No library had an error, and 2.4 M increments each counted once. |
| a standby with TLS, and faults on both sides | 833231 | 4 planned and 4 forced switches; 14,000 reads judged |

The first seven had 88 faults and 2,305 moves. Their judges saw 650,000 recorded requests, 11 M keys through gateways and 850,000 commands in streamed pipelines.

- In 565541 the tester's script started servers twice, and reported the second's `Address already in use` as a crash. With that mended, the same seed had 32 faults and no violation.
- In 956201 about 2,500 reads after `READONLY` ran behind a redirected write. The four that were printed were at servers of 0.3.0, before the upgrade. The other runs had one such read in all.
