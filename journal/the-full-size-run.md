# The full-size run

**Problem.** Every figure for 3 billion records was extrapolated. After [the rehearsals](rehearsing-full-size.md) we had about half an hour of 142 machines, and used 496 core-hours.
[scale.md](../docs/scale.md) has the results. The program was 05c5e2b with the change that became d48713d.

## The last rehearsal: windows that starved

Among nine servers, one of a target's three shards sat at a window of 4 KB for 10 to 20 s, and in a repair most shards did, beside others with megabytes. A window grows and shrinks by factors,
so nothing draws unequal windows together, and a spell of noise or another shard's queue cuts a small window as hard as a large one. Each row below is one run. The second had half as many records.

| rule for a small window | a move of 4 GB | the repair after two crashes | p99 in the repair's median second, for stock clients and Gimbal's |
|---|---|---|---|
| It is cut like any other. | 85 MB/s | 214 MB/s, and not finished in 170 s | 0.95 and 1.01 times the steady one |
| While it carries under 48 MB/s, only eight late probes in a row cut it. In a repair they must be three times over the target. | 224 MB/s | 335 MB/s | 3.4 and 2.9 times |
| **The same, but only up to 128 KB.** | not rehearsed | not rehearsed | 0.69 and 0.63 times, at full size |

In the second row the repair's windows were 300 KB to 2 MB. We believe that the queue raised the measured round trip, which made a larger window count as small, so we added the fixed limit.
In the unit test's model of a capped link, the rule first kept a queue of 567 µs, where the test allows 500. A small window now grows only after two timely probes, which gave 467 µs.
The move at full size had only 42 MB/s. Three shards that stay near 128 KB, with pulls of 9 ms, would give that, but this is a guess.

## What broke at full size

| what happened | why | what we did |
|---|---|---|
| The machines took 330 s to start, and sending a command with changed files took 27 s. | We had guessed 170 s and 15 s. The first floor and the saturation began too late to measure anything. | We repeated the floor. Saturation was not repeated. |
| One server's loader had done just over half of its work after 330 s, where the median took 160 s. | Its host took about 70% of the CPU time that it wanted. | We killed that server, and the clients' machines loaded its slots in 23 s. Its repair took 32 s. |
| The move was refused twice, which cost about five minutes. | The spare joined 55 s early, and copies from replaced servers went to it. The experiment did not print the reason. | We moved to a new server on the coordinator's machine. The spare now joins 3 s before the move, and a refusal prints its reason. |
| Phases ran to their time limits. | They waited for a cluster at rest, and some server was nearly always being replaced. | The move's phase now waits only for the move. |
| The drain of the spare did nothing for 103 s, and the spare grew from 39 M to 70 M records meanwhile. | The drain's first step came only when the last repair had ended, and repairs that had begun went on filling the spare. | Nothing yet. |
| The move ended as `overtaken` after 4.5 GB. | Replacing one source changed three of its 35 tablets, and that ends the whole move. | Nothing yet. |
| Gimbal's client had a p99 of 1 to 2 s on a few machines. | It hedged nearly every read when its own machine lacked CPU. | Nothing yet. |
| `gimbal check` failed. | Two machines' clocks differed by 80 ms, and it assumes at most 50. We measured that from the times at which both logged the same maps. | We changed no limit. |

The waking region, the limping server and the control without an event were dropped for lack of time.

**Wrong guess: ten machines show how often servers limp.** The rehearsals had six verdicts in 21 minutes, and none lasted long enough for a replacement, so we expected handovers only. Among 96 servers there
were 118 verdicts, and eight servers were slow for long enough. The rule waits a second for each gigabyte, but it never asks what the replacement costs the cluster, or whether the next server is any better.

**What we would try next**, in this order:

1. Replace a limping server at the priority of the balancer, and not of a repair, since its tablets still have three copies. It would then neither hold up a drain nor overtake a move.
2. Let a move plan again only the tablets that a repair has changed.
3. Bound the reads that a client sends again because servers look slow. `hedge_share` does not count them.
4. Measure the servers' clock offsets in the coordinator, and warn of large ones.
