# Where the time goes at full size

**The question.** Three billion records in three copies need 2.3 TB, so no single machine can show what a move of 20 GB, a drain
and a repair wait for at the size that Gimbal is meant for.

## 0.3.0 (aa31933d)

These figures are from one outside run, by a model that wrote none of the code, with default flags. They were not repeated here.
**No answer was wrong and nothing was lost, but no move, drain or repair ended.**

| | |
|---|---|
| data | 3.0 billion records of 222 bytes, in three copies; a copy took 247 bytes |
| servers | 105 and a spare, in three zones; each with 8 cores, 32 GiB, three shards and no disk |
| clients | 4,000 on 20 machines, half of them stock and half Gimbal's |
| traffic | 400,000 keys a second with Zipf 0.9, which is 3% of the target |
| network | a tunnel that runs on the machines' own cores; a round trip of about 2 ms; 135 MB/s in one TCP stream |
| taken by the hosts | 0.2 cores of the median server, and 2.9 of the worst |

Every machine was sampled each second. The operations overlap, since each was due before the last had ended.

| phase | took | the limit, and how it is counted | half; 90%; the last | computing, sending, waiting | why the last were last |
|---|---|---|---|---|---|
| loading | 244 s | 140 s: a server's 19 GB through one stream | 177; 205; 244 s | Of 8 cores: shards 1.5, page faults 0.4, the loader 0.4, the tunnel and the rest 1.5, idle 4 | Not traced. The hosts took no more from the last four than from the median. |
| a move of 20 GB | **not ended after 500 s**, at 11 GB; it began at 27 MB/s | 145 s: one stream | 12 of its 16 waves were done | The target's shards spent 3% of their time on requests and 7% on background work, and its relay used 3% of a core. The rest was **waiting for a window of 20 KB a shard**. | That window. A source also limped for 50 s, and 6 GB dropped out of the move for good. |
| a drain of 18.7 GB | **not ended after 330 s**, at 72% | 46 s through three streams, or 140 s through one | half at 65 s; under 10 MB/s from 90 s on | not sampled apart | Not fully traced. The last tablets shared a server that had limped, and queued behind two slow copies. |
| two crashes, with 37 GB to copy | served again in 0.3 to 0.4 s; **not repaired after 144 s** | 3 s if all 103 servers give and take; 46 s for one survivor's 12 GB through two streams | Of 20 receivers, a few of them for other causes, 9 had ended at 53 s and 13 at 93 s; 7 never did | The median receiver took 18 MB/s, with a window of 73 KB a shard, and 5.7 of its 8 cores were idle. | The two were of one team, so a single server had 6 GB that no other had. **5 GB still had one complete copy after 105 s.** Six more tablets waited for a server that had been taken back while its host held 3.3 of its cores. |

| auctions in ms: median; p99 | at rest | the move | the drain | the 3 s of the crashes | the repair |
|---|---|---|---|---|---|
| stock clients, on the 8 of 10 machines that had no failure | 35; 281 | 33; 100 | 33; 100 | 33; 258 | 33; 70 |
| Gimbal's client, on the 5 of 10 | 13; 58 | 14; 70 | 15; 60 | 15; 112 | 13; 41 |

A request was inside the median server for 0.35 ms, and its shards were 8% busy. The network and the clients had the rest,
so this run says nothing about the 10 ms or the bound of 1.5.

Of the answers, none was wrong. 20 M written keys were read back, and 99% of all records were verified; the rest were not read.
`gimbal check` passed with 183,000 operations, the slowest of 226 ms. The coordinator used half a core.

### What follows from it

The machines mostly waited, so the cure is to change how they coordinate.

| seen only at this size | what must change |
|---|---|
| Before any fault, 13 spells of limping changed tablets' members 557 times, and some tablet was under repair in 419 of 420 seconds. | No rule may wait for a calm cluster, and no blip may end an operation. |
| The link window took noise for a queue, and held a move to a fifth of one stream between machines that were three quarters idle. | Copies must cost the shards nothing, so that a plain rate can pace them. |
| A server has six peers in a cluster of any size, and tablets with one copy were repaired no sooner than others. | Repair must go by need, and spread over many fillers. |
| Seven of the 20 clients' machines, each with 21,000 connections, failed 1.2 M requests at sound servers, for up to 99 s. | A bidder should need one connection. |
| In two other clusters, of 60 servers and 60 M records, requests began to fail at 1.35 M keys a second. An offer of 2.7 to 4 M for 12 s put 216 of 360 tablets into repair. | Auctions must share packets, and an overload must not be taken for a fault. |

## On the way to 0.4.0

**The question.** Copies now go as segments at a pace for each link, repairs go by need, and plain clients go through gateways. Each was measured on at most 21 servers with 182 M records, or on 60 with 60 M.
With three billion, do a move, a drain and a repair end within twice their limits? Does the cluster rest, and how many keys a second does it serve?
A machine has at most 32 GiB, so 60 cannot hold the 2.2 TB. The smallest cluster that has room to repair two crashes has 90 servers. A rehearsal on nine small machines tries the scripts first.
