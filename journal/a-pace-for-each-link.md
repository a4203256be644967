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
| judge by round trips alone | **Found by a rehearsal on crowded CPUs:** 14 MB took 4 to 7.5 s, where the window took 0.5. We had thought the kernel's round trip free of the programs' delays, but Linux holds an acknowledgement while the receiver has data unread. Such an acknowledgement leaves little in flight, and none behind a queue does, so that now counts as noise. With that, and a start that survives one cut, it took 0.8 s. |

The window's growth also counted only bytes that arrived. A sweep for changes reads much and sends little, so a member that came back stayed near the floor of 4 KiB. What a pull has swept now counts.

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

## Among 21 servers

**The question.** With this pace, how far from bare streams are a move of 20 GB, a drain, a catch-up and the repair of two crashes, and what do their last machines wait for? A team's loss needs some 20 servers to show how it spreads.

**And for teams.** Do four teams a server repair faster than three, and what do they cost in packets? The same machines answer that with a third of the data.
