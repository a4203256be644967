# A standby region

**The problem.** A cluster could be lost with its region, and applying [the feed](a-change-feed.md) with ordinary commands makes no standby. Its own clients could write to it, it would expire a key that the source had just renewed,
a slot of 40 MB cannot be replaced in one entry, and nothing could stop the source's writes. [standby.md](../docs/data.md#a-standby-region) says what was built. The code is in `src/transfer/standby` and `src/command/standby`.

It was first written beside 0.3.0, and left out of that. [The port](#the-port) says what changed; the sections before it are of the first version.

## Decisions

Only the chosen designs were built. The others were rejected by argument, and have no figures.

| question | chosen | rejected |
|---|---|---|
| Where is the fence? | A tablet's role, which changes only with its epoch. The handover already proves that no write of the old epoch commits later, and a request tests one constant. | A record in each slot: every write of every cluster would look it up, and in a move pull it. One flag in the map: a new owner may have an older map than the last one had. |
| Who changes it? | The owner asks in its report, as for a worn epoch. The wish dies with the epoch, so none comes late. | The admin API, for which the follower would need two more addresses and tokens. |
| Where is the cursor? | In each slot, in the entry that it describes. A write names the position that it follows, so repeats and second followers do no harm, and a recovery takes both back together. | A file, which knows nothing of a recovery. `ONCE`, whose outcomes take more memory and last a minute. |
| How does a large write appear at once? | It is staged in hidden records, and reads get `TRYAGAIN` while it is installed. Any follower or promotion can finish that. It writes everything twice. | Installing as it arrives: if the source is lost meanwhile, half a slot stays. Swapping two stores, which fills, disks and snapshots would all have to learn. |
| How do versions rise? | The standby's epoch is always above that of the write that it copies. It skips 32 at a time. | Keeping the source's versions, since fills go by a record's version. Raising epochs only at the switch: an untouched key's version would fall, and could equal an old one of another value. |
| Expiry | The follower's writes run at time 0, and the standby deletes nothing. Reads hide what has expired, as at a replica of Redis. | Showing such keys, which at a fenced source would never end. |
| Switching back | Every slot is taken again. | Leaving the old source its data. It would be quicker, but its unchanged keys would keep versions below those that clients have seen since. |
| The lag | The standby's servers hold the time that the follower last gave them, so the metric rises when that dies. | A port of the follower's, which then shows nothing. |
| SIGTERM | It only stops following. | Cutting over, as from Redis: a reboot of the follower's machine would switch regions. |

Whatever a server refuses has one remedy: the slot forgets its position, and is taken whole.

## What was checked

Four stories play the follower against the servers, and catch seven planted bugs. The follower itself does not run in the simulator, which has only one cluster.
`tests/test_standby.py` records a history in which a slot's states are the beginnings of one list. A longer run of that history, on two clusters of five servers with disks, had 16 moves, 18 crashes, over 56 kills of the follower,
6 forced gaps, 7 spells with two followers, and 20 switches, 10 of them interrupted. Of 72,772 acknowledged writes none was lost or doubled, none of 6,404 refused ones was applied,
and each of 12,862 states that were read at the standby had existed. An `MSET` of 3,000 keys was never seen in part.

That longer run is not among the tests. Single trials of a power cut on each side, and of a standby that ran out of memory, ended with both sides equal.

The attack of `tests/test_hostile_clients.py` sent `SLOTROLE key 1 1`, and so made a tablet a standby. A term must now be a large number (5772c44f).

## Lag and cost

`./dev bench standby --seconds 5 --keys 600000` at 5772c44f, on an idle machine of 32 cores. Each cluster has six servers of two threads, with disks. The source takes only writes, 25,000 a second for each server.
A relay holds its replies to the follower for 80 ms. Each of three runs has one phase with no follower, and then two with one. The host took CPU time in the first run. After each, the two clusters were equal.

| | no follower | followed |
|---|---|---|
| from a probe's reply until the standby shows it, ms: median | | 80 to 100 |
| the longest | | 144 to 199 |
| the metric's highest reading, ms | | 295 to 365 |
| the source's CPU, in cores | 10.5, 10.4, 10.4 | 10.4 to 10.8 |
| the p99 of its writes, ms | 1.4, 0.8, 0.9 | 4.7 and 3.8; 2.0 and 2.1; 2.0 and 2.0 |
| the standby's CPU | 0.2 | 2.5 to 2.9 |
| the follower's CPU | | 0.7 to 0.8 |

The first copy took 3.1 s, and a switch with no writes under way 1.1 s. Both goals are met: a lag under 1 s, for under 10% of the source's CPU. But the 4% at most is weak evidence. The source was 87% busy already, and busy shards make up for
added work with larger batches. The feed's own trial gave 7%. **The p99 of the source's writes more than doubles.** No write waits for the reader, but each thread builds a reply of 80 ms of writes beside them; we did not confirm that this is the cause.

## Limits

- **One follower has two threads, and cannot share the slots with another.** It took 0.75 cores for 150,000 writes a second. Sixty such servers have ten times as many, which was not run, and is probably too much for it, though requests grow as it falls behind.
- It applies in rounds, so one tablet's failover at the standby holds up the others too.
- At its start it waits for a cluster that is out of reach, since a service starts with its machine after a power cut. It exits instead if the standby says that it is none, with `--overwrite`, or if neither answers and the source has one address, which may be a Redis. So a wrong `--servers` is waited for too, with a message each time.
- Servers of format 6 know no role, so a standby must not be downgraded.

## The port

- **It is a command of its own.** As a kind of `import --follow` it had to guess whether its source was Redis or Gimbal, also when that did not answer. SIGUSR1 switches, as it cuts over from Redis.
- **A switch hung if the only seed had died**, because each step made a new connection from the seeds. The follower now keeps one courier for each cluster, and every step begins from the owners that it knows.
- **A forced switch says what may be lost:** the least lag that any of the standby's servers was told, with the time since.
- **No new pass in the coordinator.** A wanted epoch is granted where a worn one is renewed. That runs once a second, and a switch has three such steps while no writes are taken, so a report that wants one brings it forward to 20 ms.
- The courier applies a round of over 2,048 slots with several threads.

### Its lag and cost

[The same benchmark](#lag-and-cost) at 13264f77, in three runs on quiet machines of 32 cores. The host took 0.02, 0.23 and 0.08% of the CPU time. Each kept 150,000 writes a second, and ended with the two clusters equal.

| | no follower | followed, in two phases of each run |
|---|---|---|
| from a probe's reply until the standby shows it, ms: median | | 60 and 75; 78 and 68; 73 and 78 |
| the longest | | 125 to 137 |
| the metric's highest reading, ms | | 257 to 288 |
| the source's CPU, in cores | 10.5, 10.7, 10.5 | 10.6; 10.9; 10.7 and 10.8 |
| the p99 of its writes, ms | 0.93, 1.00, 1.03 | 2.0 and 1.9; 2.4 and 2.3; 2.2 and 2.1 |
| the standby's CPU | 0.2 | 2.6 to 3.2 |
| the follower's CPU | | 0.6 to 0.7 |

The first copy took 2.9 to 3.0 s, and the switch 0.62 s each time, where the first version's took 1.1. The source's CPU time rose by 1 to 3%, which is as weak evidence as before. **The p99 of its writes still more than doubles.**
