# Faults on the third paths of 0.4.0

A model that wrote none of the code tried restarts from kept memory, returns after a crash, requests that are passed on, the gateway in a shard's thread and in an overload, the standby, and slow fillers, on real processes (`ebc56395` to `6e6b01de`).
The verdicts are that model's. **It saw no lost write, no wrong answer and no crash. It found two bugs**, one of them old. The CPUs were saturated throughout, so the 2 s of a recovery were not judged.

| found | state |
|---|---|
| At a standby, `SCAN` and `CLUSTERSCAN` got `READONLY` at a key that had expired, and could not pass it while the follower was down. | `SCAN` passes since `c8f2b77d`. `WATCH` of such a key, and any `EVAL`, count as writes there. |
| [A restart that meets a crash never ends in a full cluster](bugs/bug-a-restart-and-a-crash-hang-a-full-cluster.md), also in 0.3.0. | open |

## What was promised, and how it was judged

The record of versioned writes, the commands beside a Valkey, and the judges of gateways and of the feed are [those of the last check](faults-on-the-second-paths-of-0-4-0.md#what-was-promised-and-how-it-was-judged).

| promise | judge |
|---|---|
| `gimbal restart` and any two crashes lose nothing, with or without a disk. A kill during it is one crash. An upgrade rolls, both ways. | Those judges, with faults set off by each line that the restarting server logs. Crashed servers often lost their disks too. |
| A server that returns catches up before it answers, and its copies equal the others. | Keys and fields that were deleted or expired once had to stay gone. `gimbal compare` ran between rounds, and at the end. |
| Requests that are passed on run once and in order. A command that an overload refuses does not run. | Streamed pipelines on counters with one writer had to count by one. So did redis-py's two clients, ruby-redis and ioredis, in moves. |
| Each slot of a standby is as its source's was at some moment. | Each transaction counted, and read 16 sizes and elements of its slot. A read at the standby had to equal the one with its count. |
| A planned switch loses nothing, and a forced one no more than it says. | The counts went on at the new source. Every key's type, contents and deadlines, of fields too, were read from both sides. |

A wrong state was planted in what the standby's judge read, and was caught.

## Runs

In one cluster, 19 runs had 314 faults, 280 kills of servers among them, and 3,366 moves. Kept memory was adopted 178 times.
The judges saw 3.5 M requests, 28 M keys through gateways, 710,000 commands beside a Valkey, 1.2 M in streamed pipelines, 140,000 deletions and 279,000 writes in the feed, which had no gap.
Each of those runs healed, and ended with equal copies. The seed fixes the faults' draws, but not the timing. Bold seeds ran on `f3841c7f`.

| aimed at | seeds | |
|---|---|---|
| restarts with kills, pauses, cuts, signals or two crashes; up to 12 in a row | 598451, 290021, 453461, 554021 | all but the first without disks |
| restarts in slow moves, or of a zone, with two crashes | 271061, 246191 | |
| rolling restarts of servers that are 88% full | **740891** | 51 restarts |
| to and from 0.3.0; its coordinators with new servers | 918971, 609911 | |
| returns at once, after the repair, or on an older disk; a flush meanwhile | 304961, **966521**, 347831 | seats were taken back with old copies 159 times |
| requests that are passed on, with handovers several times a second | 191, 192, **191** | 4.5 M were passed on |
| all faults, with one CPU for each server | **226241** | |
| overloads on narrow links, with crashes | 109271, 390521 | over 19,000 refusals as `overloaded` |
| a filler on a narrow link, and a second crash | **496961** | 28 copies were taken from slow fillers |

Seven requests took over 2 s, all at servers that were paused.

With a standby, five runs had 143 faults, 66,000 transactions and 150,000 compared keys: 17 planned switches, of which 6 were interrupted first, 3 that were called off, and 5 forced ones.
Followers were killed, paused, doubled and overrun. The two clusters always became equal.

| aimed at | seeds | |
|---|---|---|
| moves, crashes, restarts and shutdowns on both sides | 978191, 354731 | 43,000 reads judged; the second had TLS, passwords and one side without disks |
| `gimbal recover`, `accept-loss`, `flush` and `restore` | 57281, 333341, 97481 | The source may go back, so from the first of these on only the final equality was judged. The last two had the mended `SCAN`. |

Two more runs were ended by the bugs above, and are not counted: 213611 and 601811.

## Where the judges were wrong

No second reader has checked these two corrections.

- In 598451 the feed's copy had 41 keys more than the cluster. The three that were printed expired in the last second before the reader began. The judge now waits for the last deadline, and two later runs with a feed were equal.
- In the first run of 191, four counts seemed too low. The judge could draw one key twice for a pipeline, and then counted its replies twice, which is expected about that often. With that mended, the same seed passed, on another commit and with a sixth as many requests passed on.
- A second reader found both corrections sound. The other 38 of the feed's keys were not kept, so their cause is inferred.

## After the last fixes

The same model made three more runs on `6e6b01de`, with new seeds. None had a lost write, a wrong answer or a crash, and each ended with equal copies.

| aimed at | seed | |
|---|---|---|
| restarts without disks, also in moves, with two crashes; one CPU for each server | 364571 | Kept memory was adopted 22 times. |
| most other faults, and the feed; one CPU for each server | 3491 | Three requests took 2.7 s, at a server that was paused. |
| a standby with TLS | 417611 | 3 planned switches, 2 that were called off, and 13,600 reads |

The first two had 63 faults, 1,385 moves, 271,000 requests and 3.4 M keys through gateways.

## Not covered

- Restarts under systemd, kept memory that is damaged, and servers of more than about 1 GB.
- Two crashes in a restart with TLS, and a standby that runs out of memory.
- The two gaps of the last check stay untraced: no feed had one.
- The four libraries ran only through moves, not through crashes or restarts.
