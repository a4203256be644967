# A pace for each link

**Problem.** The filler's window took noise for a queue. At [full size](where-the-time-goes-at-full-size.md) it held a move of 20 GB to a fifth of one stream, with 20 KB in flight for each shard.
It judged rounds of five probes that passed through both shards, so it needed their lag, their turns, a tail at rest and a floor, and still trickled on starved CPUs.
A repair ignored the tail, and so filled a slow link.

**The question for real machines.** Does the kernel's own congestion control keep requests' latency on a full link, do several streams carry more, and how do a sender's round trips tell a queue from noise?
Four servers and one machine for the load answer it.

## What the machines showed

Five virtual machines of 8 cores, whose traffic goes through tunnels on those cores, with a least round trip of 0.8 to 1.3 ms. Three donors sent 3 GB, copy first, beside 20,000 keys a second in auctions.
A throwaway build read its constants from a file, so that variants took turns. **Each row is one trial of 7 s, and the hosts were busy:** at rest, the reads' p99 wandered between 7 and 65 ms. The latencies are of reads.

| with no cap | MB/s | median; p99, ms |
|---|---|---|
| at rest, three times | | 1.9 to 5.4; 7 to 65 |
| one bare stream, BBR; CUBIC | 85; 89 | 4.9, 4.4; 64, 42 |
| four from one machine | 246 | 3.5; 33 |
| one from each of three machines, BBR twice; CUBIC | 663, 573; 621 | 3.8 to 8.2; 19 to 86 |
| four from each of three | 782 | 17; 241 |
| the window | **46** | 3.2; 23 |
| no pace, BBR twice; CUBIC | 430, 342; 458 | 5.0 to 14; 40 to 170 |
| a first pace, which allowed one path's delay and two bursts | 128, 160 | 7.4, 21; 64, 168 |

| every machine capped at 100 MB/s | MB/s | median; p99, ms |
|---|---|---|
| at rest, twice | | 3.5, 3.8; 14, 17 |
| three bare streams, BBR | 98 | **55**; 185 |
| no pace, BBR; CUBIC | 98; 96 | **37, 43**; 112, 123 |
| the window | 69 | 5.3; 40 |
| fixed at 75 in all; at 93 | 70; 88 | 3.6, 14; 32, 77 |
| that first pace | 87 | 6.3; 45 |

- **Congestion control alone does not do.** BBR and CUBIC both kept a queue of about 40 ms on the capped link. They carried the same with no cap, so the system's default stays.
- **More streams were not built.** The single streams came from a machine that gave 109 MB/s when two others gave 127 and 212, so four did help it. But a fill has two or three donors already, and twelve streams carried only a quarter more than three, at a far worse tail.
- **The first pace was still throttled.** The tunnel has no edge: the quickest round trip of 50 ms rose from 2 ms at 50 MB/s to 3 at 100 and 7 at 170. But so did the spread within 100 ms, from 1.5 to 2.4 and 7.
  Behind the cap the quickest was 37 ms, and the spread 6. **A queue lifts the quickest round trip by more than the spread, and noise does not.** That became the rule.

## The decision

The sender paces each bulk connection with `SO_MAX_PACING_RATE`, and steers by the kernel's round trip (`io/peer/link_pace`). No shard's turn is in that figure, so the probes at rest, the lag and the turns all went.
The filler keeps only a plain window of 0.2 s of data. Pulls now go on the urgent connection, since on the bulk one they would wait behind the other direction's backlog.

| tried | what happened |
|---|---|
| allow one burst's time above the path | **A spiral**, on a real link of 20 Mbit/s: 900 KB/s fell to 147. The receiver acknowledged each packet when the next came, so every cut lengthened the round trip. A packet's time is now allowed too. |
| judge only whole spells | In the unit test's model, a link that fell from 200 to 20 MB/s had a queue of 0.88 s. With a brake on the bytes in flight it has 0.1 s. |
| begin at 16 MB/s | In the model, three senders on 20 Mbit/s had a mean queue of 28 ms in their first second. Beginning at 1,400 packets a second gives 1.3. |
| leave bursts to the kernel | Not measured. It sends 64 KB at a time on a short path, which takes 0.5 ms of 1 Gbit/s. Sends that end a record keep a burst to 0.1 ms. |
| a brake that falls to a quarter with each sample | Found by reading: the kernel pauses after a burst by the pace at which it left, so a few quick samples could stop a connection for 1.8 s. A pause is now no longer than the braking has lasted. |
| judge by round trips alone | **Found by a rehearsal on crowded CPUs:** 14 MB took 4 to 7.5 s, where the window took 0.5. We had thought the kernel's round trip free of the programs' delays, but Linux holds an acknowledgement while the receiver has data unread. Such an acknowledgement leaves little in flight, and none behind a queue does, so that now counts as noise. With that, and a start that survives one cut, it took 0.8 s. |
| take one such spell as proof of noise | In the model, the end of a drained queue passed for it, and a link that had slowed down was filled again for a second. The next spell must now be as slow. |

The window's growth also counted only bytes that arrived. A sweep for changes reads much and sends little, so a member that came back stayed near the floor of 4 KiB. What a pull has swept now counts.

## A slow and quiet link

**The first pace missed here, and was worse than the window.** `./dev bench move short/link=140/mb=50/rate=200K`, three runs on a quiet machine of 32 cores: 94, 101 and 85 MB/s at **18, 24 and 12** times the p99 at rest (the last is void).
The p99 of all requests went from 0.3 to 0.4 ms to 2.4 to 4.3; the median move read 2.5 to 5.8, and 0.02 to 0.07% of auctions were late. [The window](the-tail-sets-the-pace.md) had 75 MB/s at 1.5, when such a move still copied first. It was not run again in turn.

We had tuned to the model's mean and 95th percentile, and the promise is about the 99th. A trace of every sample in two runs (commit 2bd04953 has it, and the switches) showed:

- **The start overshoots.** The path takes 0.06 ms, but the median round trip during a start was 2.5 ms. A sender samples only every 2.3 ms, so a spell lasts 9 or 18.
- **The queue is then learned as noise.** A spell in which it comes or goes has a wide spread. The usual spread rose to over 3 ms, and a tenth of the later samples exceeded 1.5 to 2.7 ms.
- **The queue stops growing** at 3 to 4 ms, probably by TCP's own limits. A delay that does not grow brings no further cut, so one stood for 0.1 s at an unchanged pace.

**Wrong guess:** that TCP's round trip does not see the shaper's queue. It does.

These runs added `--seconds 9 --staying-mb 100`, so each has three to six moves, of which two start their connections. A ratio is the worst of the four series; a star marks a void run. Most rows are **one run**.

| | MB/s | pooled | the median move |
|---|---|---|---|
| as it is, three runs | 95, 93, 83 | 25, 24, 20 | 24, 11, 16 |
| fixed at 30 MB/s a donor | 67 | 2.0* | 1.9 |
| where path and spread are under 0.4 ms: start by quarters, sample every 0.7 ms, cut after two late samples, and take the lesser spread of two spells | 80 | 13 | 4.0 |
| also allow one packet's time less | 52 | 5.0* | 1.9 |
| that, with cuts to 0.6 | 54 | 19 | 21 |
| that, with cuts to 0.8, where path and spread are under 1 ms | 95 | 2.6 | 2.2 |
| the fourth row, but with each spell's own spread, twice | 74, 54 | 22*, 14 | 2.6, 3.1 |
| **the best so far:** a path under 0.4 ms, a spread under 1 ms, and a further cut while under 0.93 of the pace arrives; three runs | 79, 78, 94 | 19*, 6.1, 3.6 | 6.1, 1.9, 2.4 |

**It was not merged** (commit 54cd84d1). It still misses 1.5, as even the fixed pace did. And on loopback at 90% busy (`short/mb=300/rate=1000K`) it moved 459 MB/s for 710, once each, in turn. That may be noise: with the trace, the present rule had 416 on another machine, and two variants without the further cut 755 and 870.
It keeps every bound of `link_pace_test`, and adds one for the start: in the model the longest queue falls from 2.4 to 11 ms to under 1. It has not run between machines.

## Glances on a quiet path

Whole clusters were too slow and noisy to tune on. So a rig sent three real connections through the same shaper, and read its queue from the kernel's stamps on small datagrams, which a busy machine hardly disturbs. It is in the history, as `lab/`.
Its trace showed that **the bytes in flight reveal a queue at once, and the kernel's average of round trips about 2 ms later.** That lag was also what passed for held acknowledgements, and so for noise.

On a path under 0.3 ms, the pace now grows by 2% in a millisecond at most. Each step follows a *glance*: four samples or more, which the relay takes between its writes. A glance is late if too much stayed in flight throughout.
The start fades over four cuts, which demand 1, 1, 2 and then 4 late glances, and later ones 6. A burst may be less than a jumbo frame.

| the rig's first move, of 0.5 s | MB/s | the queue's p99, µs |
|---|---|---|
| as it was | 116 | 1,474 |
| with only the smaller bursts | 119 | 1,798 |
| every spell 0.8 ms long, with a brake to match; twice | 90, 54 | 278, 268; the second connection stayed at 20 MB/s afterwards |
| **glances beside the spells**, three times | 106 to 116 | 180 to 358 |

| tried | what happened |
|---|---|
| short spells only | They learn no noise that lasts longer than they do, so each accident lowered the pace for good. |
| allow a glance the spread of round trips | A few held acknowledgements raise that, and the p99 was 500 to 560 µs. It is now allowed what noise adds to a spell's *quickest*. |
| trust the bytes in flight at distant samples | In the model, a receiver that reads every 3 ms got 3 to 5% of its link. |
| a path that gets 0.3 ms longer | Glances saw what spells overlooked, and cut again. What a cut has not cured is now allowed. |

**In whole clusters it is better, and still a miss.** These ran in turn on a machine of 32 cores, in this order, with `--seconds 8 --staying-mb 100`. Its host was busy: p99 at rest was 350 to 2,170 µs. A star marks a void run.

| `short/link=140/mb=50/rate=200K` | MB/s | pooled | the median move; the worst |
|---|---|---|---|
| glances; the machine's first run | 86 | 16.2 | 4.8; 34 |
| glances, copy first | 76 | 1.7* | 1.8; 2.5 |
| the earlier pace | 85 | 10.4 | 7.9; 11.5 |
| glances | 83 | 3.7 | 2.4; 6.3 |
| glances | 82 | 4.7* | 2.6; 7.6 |
| glances, copy first | 72 | 3.0* | 2.7; 4.4 |

The moving slots read worst in every run, and a fixed pace had read 1.9, so misses are a part of it. The worst moves were not traced.
The next step is the rig's probe beside this case on a quiet machine. We suspect a move's first moments, when the answers to misses, which have no pace, join a pace that was learned without them.

On loopback, `whole/mb=1500/rate=520K` moved 224 and 1,219 MB/s with glances, and 1,248, 1,156 and 969 without. All but the first were void.
The first was also the first to touch that much of the machine's memory, and such moves [have run at 270](../docs/benchmarks.md#moves); it was not repeated, so that cause is not shown.

A server with no spare core samples only when it writes, so its glances see no queue under about 2 ms.

## Starved servers

Servers that run for 25 ms in every 100 no longer get links called broken when theirs drops to 4 to 8 Mbit/s ([the bug](bugs/bug-a-move-on-a-very-slow-link-ejects-members.md)).
Time in which the kernel had run dry is left out of a spell. Without that, the model's starved senders never seemed to use their pace, and got 11% of a link for 27%.

We could not reproduce [the repairs that trickled](faults-on-the-paths-of-0-4-0.md#what-was-found) in release builds. Five servers with 200,000 records in tiny slots repaired a crash in 3.2 s with the window and 3.6 with the pace when stopped so,
and in 1.1 and 1.3 s on one CPU, once each.

## The last copy

When two members of a team died, both new members pulled everything from the survivor, whose link is what the repair waits for.

| | |
|---|---|
| The second waits until the first is complete | Simple, but a first filler that stalls leaves one copy while the second idles. |
| **Each fetches half, and then the other half from the other** | Nobody waits. A slot that the other lacks is refused, and comes from the survivor after all, so a slow filler loses its share. |

The fixed halves [have since gone](a-repair-yields.md#the-last-copy).

## Among 21 servers

**The question.** With this pace, how far from bare streams are a move of 20 GB, a drain, a catch-up and the repair of two crashes, and what do their last machines wait for? A team's loss needs some 20 servers to show how it spreads.

Twenty-one servers of two shards held 5.8 GB each, on 4 cores; the spare had 8. Forty clients asked for 80,000 keys a second. [The command](earlier-runs-at-scale.md#copying-among-21-servers) ran on two sets of machines, and 0.3.0 on the first.
The second had the brake's present rule, and neither had the last row of the table above. A limit is the bytes over one bare stream for each server at the narrower end. **In the first, other copying went on while the streams were timed, so its limits are too long.**

| | took, s | the limit; with all servers | half; 90%; the last | why the last were last |
|---|---|---|---|---|
| *first: a stream carried 103 MB/s, and three into the spare 225* | | | | |
| a move of 21 GB | 98 | 93, by those three | | The target's host took 4 of its 8 cores. Sampled for 24 s, it got 140 MB/s then, and 450 once that ended. |
| its drain | 36 | 22; 14 | 33; 34; 35 | The balancer began it in batches, and a donor limped, whose tablets are counted too. |
| two crashes, 13 GB; until two copies | 15.9; 10.2 | 18.8; 5.8 | 7.9; 12.5; 15.6 | One filler began its other tablets only after those with one copy. |
| two more, 13 GB, with a stream of 79 | 21.3; 17.2 | 28.6; 7.8 | 11.3; 20.5; 21.0 | not traced |
| *second: 169 MB/s, and 509* | | | | |
| a catch-up of 0.7 GB | 3.5 | 4.3 | | |
| a move of 23 GB | 57 | 46, by those three | | The target's shards ran for 0.8 cores, its other threads 1.5, and the tunnel 1.6; its host took up to 1.4. |
| its drain | 19.4 | 19.7; 6.3 | 18.7; 19.2; 19.2 | Only the seven servers of one zone fill. |
| two crashes, 15 GB; until two copies | **32**; 15.5 | 13.3; 4.0 | 6.0; 17; 32 | **More work:** a server that had been emptied for limping got 9 of one dead server's 15 tablets. |
| *0.3.0: 87 MB/s, and 192* | | | | |
| after a pause of 2.5 s | not at rest after 75 | | | Other servers limped meanwhile. 34 MB were copied in all. The first run above took 0.8 s. |
| two crashes, 14.5 GB | 43 | not comparable | 21; 37; 43 | Those catch-ups were still going on. |
| the move | not ended after 75 | | | It came at 75 MB/s. |

In the repairs and drains, the median server's shards ran for 0.3 to 0.4 cores, the tunnel for 0.7, and its threads waited for a CPU for 0.1 to 0.2. The rest was idle, waiting for the links.
Auctions' p99 was 26 and 31 ms at rest, 88 and 46 in the moves, and 50 to 433 in the drains and repairs. No request failed, and no answer was wrong.

**Left then**, and [taken up since](a-repair-yields.md). Placement weighs a recruit's fullness above the work that it has been given, so an empty server takes most of a repair. A filler loses its share only when it limps, lacks memory or gets nothing at all.
A slow donor keeps the slot that it has begun.

**And for teams.** Do four teams a server repair faster than three, and what do they cost in packets? The same machines answer that with a third of the data.

With three shards and 80 M records, once each; a throwaway build chose the number. The second run was disturbed by a server that limped.

| teams a server | a shard's peers | a server's packets out at rest, K a second | two crashes: donors | the survivor's bytes over a stream, s | until two copies; three, s |
|---|---|---|---|---|---|
| 3 | 2 | 3.9 | 10 | 5.5 | 4.3; 4.9 |
| 4 | 8 | 4.3 | 17 | 4.1 | 5.6; 7.4 |

Four teams lower the limit by a quarter, and cost a tenth more packets at this light load. This pair of runs shows no gain in time, so the layout stays.

## Shorter spells between machines

**The question.** Spells on a far path are now as short as 10 round trips, where they were 50. Does a noisy link still carry as much, and does a capped one keep a shorter queue? Three senders and a receiver answer that.

A spell lasts 20 times the spread, within those bounds. In the model, that took the p95 of the queue on a path of 2 ms from 8 ms to under 2.
The machines ran the pace alone, without servers: three senders of 4 cores and a receiver of 8, in trials of 5.5 s that took turns. An echo on a connection of its own gave the latencies, which are means over the senders and trials.

| | no cap, MB/s, seven trials | their mean | capped at 100 MB/s, three | median; p99, ms |
|---|---|---|---|---|
| bare streams | 258, 402, 242, 554, 361, 529, 785 | 447 | 99, 100, 101 | 32; 49 |
| the earlier pace | 341, 226, 197, 369, 199, 405, 767 | 358 | 87, 96, 92 | 5.7; 26 |
| **the present one** | 243, 406, 435, 449, 165, 330, 580 | 373 | 86, 95, 92 | 4.2; 15 |
| that, with spells of 50 round trips | 294, 252, 390, 408, 342, 685, 540 | 416 | 87, 94, 93 | 4.4; 22 |

The hosts' noise hides any difference in speed: the means are 80, 83 and 93% of the bare streams'. The shorter spells had the shortest tail behind the cap in all three trials, so they stay.
