# Where the time goes at full size

**The question.** Three billion records in three copies need 2.3 TB, so no single machine can show what a move of 20 GB, a drain
and a repair wait for at the size that Gimbal is meant for.

## The method

One command on each machine does all of it. The machines need what [the bad day's](a-bad-day.md#the-day-on-many-machines) do, except `nft`. They wait for each other at a port of
the control machine, which prints each stage's figures as it ends and adds them to `fleet.jsonl` in `--results`. `./dev bench fleet` rehearses it on one machine.

```sh
export PYTHONPATH=tests   # --hosts: the control machine, the clients, the servers, and a spare
python3 -m benchmarks.fleet --index $I --hosts c,b1,b2,s1,s2,s3,s4,s5,s6,x --clients 2 --records 200M --memory 50G \
  --rate 200K --move-mb 20000 --rates 400K,800K,1.35M
```

| `--stages`, in their default order | |
|---|---|
| `start`, `streams` | Forms the cluster, and times bare TCP streams between its machines. Each operation's limit is counted from those. |
| `load` | Writes every record. It says when half of the machines had loaded theirs, 90% and the last. |
| `operate` | At `--rate`, each of `--operations` when the last has ended: `rest`, `move`, `drain`, two `crashes` in one team, those servers' `return`, some `restarts`, and time for the balancer to `settle`; if named, also a paused server's `catch-up`. A copy gets its limit, and when half of its fillers had ended, 90% and the last. `gimbal check` judges a history of it all. |
| `climb` | Each of `--rates` in turn, until two in a row serve under 90% of theirs. A rate is borne if no request fails, and the auctions' p99 is within `--p99-ms`. |
| `hold` | A minute at `--hold-rate`, or else the highest rate that was borne, after which the written keys are read back. If it is not borne, a second minute has clients that leave a gateway once an answer has taken 0.6 s. |
| `overload` | A minute at five times that, between stretches at 70% of it. It has a history too. |
| `verify`, `stop` | Reads every record, and ends the processes. Leave `stop` out to run more stages later, with `--rate` as the rate that was borne. |

The 4,000 clients are plain ones, spread over all gateways, with Zipf 0.8. Each pipelines an auction's five writes, unless given `--writes-together 1`.
A period's first line has its failures, the median and p99 of auctions and of writes, and what the coordinator changed. The next two have what a server's machine and a clients' machine used in a second,
as the median machine's figure and the highest: cores by kind of thread, stolen cores, packets and bytes. The command fails if an answer, a record or the history was wrong, or a record was not read.

- **Time.** `--limits all=1200,move=200` bounds the run, its stages and its operations, in seconds. What runs out of time is reported as such, and the run goes on, unless it is the load. The time for `overload` and `verify` is set aside, and `verify` is never cut short.
- **The balancer is on.** If it is still copying after half of the time for a load or an operation, it is off for the rest of that. The results say so each time.
- **Samples.** `fleet.jsonl` has each machine's use in each period, and every machine saves its samples of each second in its `--results`. With `--profile-every N`, every Nth server's also saves short profiles by `perf`.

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

### The run

It is one run, of b773a5a8. **Nothing was lost or wrong, and every operation ended. The cluster still does not rest, and requests fail whenever a robbed server stays a member.**
All 3,000,000,000 records were verified, 162 M written keys were read back, and `gimbal check` passed. The overload came after those checks; its answers were right.

| | |
|---|---|
| servers | 90 and a spare, in three zones; each with 8 cores, 32 GiB, three shards, two gateway threads and no disk. A copy took 248 bytes, so they were 79% full. |
| clients | 4,000 plain ones on 24 machines of 4 cores, through all gateways; Zipf 0.8; 1.35 M keys a second during the operations |
| network | the same tunnel. One stream carried 181 MB/s for the median pair, and 76 to 261 among them; three into the spare carried 228. |
| taken by the hosts | 0.4 to 0.9 cores of the median server, and 3 to 5 of the worst. Which servers are *robbed* like that changes within seconds. |
| the balancer | on, except for the last 23 to 31 s of the load, the repair, the crashed servers' return and the reading |

Cores are those of the median server, of its 8, unless a server is named. No machine used a disk.

| phase | took; 0.3.0 | the limit, and how it is counted | half; 90%; the last | computing, sending, waiting | why the last were last |
|---|---|---|---|---|---|
| loading | **240 s**; 244 on 105 servers | 123 s: a server's 22 GB through one stream | 159; 212; 240 s | Up to the half: shards 1.5, page faults 0.4, the loader 0.5, the tunnel 1.1, stolen 0.4, idle 4. **150 MB/s each way, which is 83% of a stream.** | Four of the last ten loaders ran on machines among the eleven most robbed. The other six were not traced. **The balancer copied 68 GB meanwhile**, since it took the loaders' uneven progress for uneven data. |
| a move of 20 GB | **144 s**; no end | 111 s by one stream, and 88 by the three into the spare | of the bytes: 56; 115; 143 s | The target computed on 3.1 cores, and received about 190 MB/s for 90 s. Then it waited, at 20 to 150 MB/s. | A source was found limping after 75 s, which sent slots back to wait for their waves. Why the rate stayed low after its return was not traced. |
| its drain | **28 s**; no end | 9 s: 20 GB from 12 donors | of the fillers: 14; 25; 28 s | The drained server sent 228 MB/s. The last two fillers took 103 and 115 MB/s. | They had the most to fetch, twice the median filler's, and one of them lost 2.4 cores. |
| two crashes in one team | **95 s**; no end | 41 s: two survivors each had the only copy of 7.4 GB | of the fillers: 57; 92; 95 s | Those two sent about 220 and 190 MB/s for 45 s, and **30 to 140 after that**, on 3.1 cores. The last four fillers averaged 36 to 46 MB/s. | Both new members of a tablet fetch from its one survivor, so that sends everything twice, and **some tablets had one copy for 91 s**. Once their rivals had ended, the last fillers took 80 MB/s at most, also one that was not robbed. |
| two restarts | 32 and 35 s | none: with no disk, each server's data was copied away | | | |
| reading every record | 91 s | 40 s: 7.3 GB through one stream, which the median machine beat | 33; 47; 91 s | The reader 1.9, shards 1.0, the tunnel 1.4; 233 MB/s each way | The last two ran on two of the three most robbed machines. The balancer took 227 steps, and 63 GB were copied. |

The first report counted stand-ins as fillers, so the times of fillers above include a few of those. It no longer does.

| at 1.35 M keys a second | at rest | the move | the drain | the repair | the restarts |
|---|---|---|---|---|---|
| auctions: median; p99, ms | 44; 283 | 42; 166 | 46; 175 | 46; 192 | 48; 185 |
| failed requests | 3,080 | 350 | 0 | 0 | 0 |
| seconds in which a tablet lacked a copy | 30 of 31 | 144 of 144 | 29 of 29 | 96 of 96 | 67 of 67 |
| GB copied, for all causes | 13 | 92 | 23 | 63 | 97 |

The steps came next, while the balancer refilled the four servers that had come back empty. A step that failed was played again with the balancer off, though its copies under way went on.
**The limit is about 21 M keys a second**, which the overload served, at 124 MB/s out of the median server.

| keys a second; for | failed | auctions: median; p99, ms | gateway; shards; tunnel | K packets; MB out | the server whose gateway's writes were slowest: stolen cores; its mean, ms; the median server's |
|---|---|---|---|---|---|
| 2.7 M; 6 s | 0 | 80; 225 | 0.5; 0.7; 1.6 | 20; 18 | 3.9; 112; 57 |
| 5.4 M; 6 s | 0.6% | 831; failed | 0.7; 0.9; 1.5 | 21; 34 | 5.1; 693; 93 |
| the balancer off | 0.2% | 104; 668 | 0.6; 0.9; 1.5 | 22; 34 | 4.7; 426; 71 |
| 8.1 M; 6 s | 0 | 130; 603 | 0.7; 1.1; 1.5 | 23; 50 | 4.2; 235; 82 |
| 10.8 M; 6 s | 16% | 698; failed | 0.9; 1.2; 1.6 | 22; 58 | 4.5; 1,525; 95 |
| the balancer off | 0.002% | 142; 2,146 | 0.9; 1.3; 1.6 | 23; 66 | 4.2; 502; 87 |
| 13.5 M; 6 s | 0.035% | 167; 2,537 | 0.9; 1.3; 1.6 | 24; 82 | 2.9; 1,050; 92 |
| the balancer off | 0.008% | 159; 2,001 | 1.0; 1.4; 1.6 | 24; 82 | 2.9; 811; 90 |
| 8.1 M; 60 s | 0.015% | 117; 1,002 | 0.7; 1.1; 1.6 | 23; 50 | 2.1; 232; 78 |
| the balancer off | 0.6% | 141; failed | 0.8; 1.1; 1.6 | 23; 50 | 3.1; 616; 83 |
| 27 M; 45 s | 19% | 4,547; failed | 1.4; 1.7; 1.6 | 24; 124 | all alike: 672; 615 |

At 13.5 M a profiled server was idle for 56% of its time, and no function of Gimbal's took over 2.1%; the first two were `SlotStore::Prefetch` and `MoveSurvivors`. The coordinator used half a core.
The overload's worst second served 13.6 M. At 5.7 M afterwards, failures ended after 9 s, but the p99 was still 4 s after 10 s, and 0.6 s after 15.

### The largest gaps

The machines mostly waited, and for the few that were robbed. **Failures go by those, and hardly by the rate or the balancer.**

1. **Under load, a robbed server is found late or never.** Four began to lose 3 to 5 cores during the steps. They were found limping after 10 s, 11 s, 40 s or more, and not in 48 s, and most failures fell in those spells.
   None was filling. Which of the detector's excuses applied was not traced.
2. **One such server slows all.** With one of 90 in that state, the *median* auction took 0.7 to 0.8 s, and once 16% of all requests failed. An auction's 40 keys reach some tens of them.
3. **At a low rate such servers are ousted, and that costs a copy.** In the 204 s of traffic before any fault there were 19 verdicts, and 497 changes of members for them. The median spell of the run lasted 32 s.
   Every write was still on three servers, through stand-ins, but the older records were on two members and the absentee. The load's 240 s had no verdict, and lacked no copy.
4. **A rule still waited for a calm cluster.** The two crashed servers joined again at once, but their `/readyz` waited for every tablet to be whole, and had not answered 200 after 60 s.
5. **The last copies** are sent twice by their one survivor, and the pace of the last fillers does not recover.
6. **The balancer follows jobs that pass**, such as a load or a scan of every record. The load left servers between 22 and 29 GB. In the 204 s after it, the balancer took 89 steps to join tablets again, 68 for work and 34 for data.

**Wrong guesses.** We expected the rate to bind, as it did among sixty; 90 servers have a third to spare at 13.5 M. The replays without the balancer were meant to isolate its cost, but the hosts changed more between two steps than it did.
In the rehearsal a load took 27.5, 20.5 and 24.9 s with 3, 8 and 20 threads for each loader, once each, so it has 8. The run cost 313 core-hours.

## 0.4.0

**The questions.** Since that run, a robbed machine is found limping under load, the balancer leaves a large load alone, a last copy is sent once, a restart keeps its memory, and a gateway has a door. None has run on many machines.

1. Do the move, the drain and the repair end within 290, 140 and 92 s? Does a restart of 25 GB copy nothing?
2. In how many seconds does a tablet lack a copy before any fault, and how many of those do the hosts force?
3. Are 13.5 M keys a second served for a minute with no failure? If not, do failures end once clients leave slow gateways?
4. In an overload of the CPUs, and of the links at five times their capacity, is 80% served, is nothing copied, and is service normal within 10 s?

Fifteen servers of the same size go first. They show whether shared memory gets huge pages on these machines, whether the rule for robbed machines ejects servers during a load, and which cap on the links leaves the generators five times the capacity.

### Would the mends cure that run?

We read its samples again first. **They cure neither the lacking copy nor most of the failures at 13.5 M.**

**The lacking copy is the price of another promise:** a much slower server loses its tablets within about 5 s, and until it is back its stand-ins have only the new writes.
The 19 verdicts before any fault were of 15 servers, and none was false: their round trips were 5 to 26 times the others'. In every one of those 204 s, some server had lost 40% of its CPU time over the last 5.

| replayed over those verdicts | seconds of 204 in which a tablet lacks a copy |
|---|---|
| as it ran; the median spell was 29 s | 203 |
| every server is back after 15 s, the least that the rule allows | 156 |
| after 5 s, whether or not it is well | 76 |
| the goal | 20 |

Copying at once is no better, since a server's data takes about 30 s to copy. Finding robbed machines sooner can only add seconds.
What would do is a slow member that goes on following the log while nobody waits for it. That changes the protocol, and was not begun.

**At 13.5 M the failures were in a few gateways, and a verdict leaves a gateway its clients.** Gap 1 above was the wrong guess for those two steps: it holds for the failures at 5.4 and 10.8 M, which all 90 gateways saw.
At 13.5 M six gateways had all of the 26,224 requests that were given up. One was of a server that had been ejected, and the first was hardly robbed.

| at 13.5 M | requests given up | stolen cores | cores: gateway's two threads; tunnel's two | MB out a second | packets repeated a second |
|---|---|---|---|---|---|
| the median server | 0 | 0.4 | 0.9; 1.6 | 82 | 3 |
| one with a slow processor | 13,818 | 1.1 | 1.5; 2.0 | 47 | 130 |
| a robbed one | 9,282 | 2.9 | 1.3; 0.9 | 53 | 91 |
| an ejected one | 1,697 | 4.0 | 1.1; 0.6 | 34 | 99 |

The generator's clients leave only a gateway that is silent, and these never were. So it now has `--leave-after`, to measure what is left once clients leave a slow one. The goal is still judged without it.

### Fifteen servers first

One run, with 420 M records, 20 GB a server, and 668 clients. It cost 30 core-hours. No answer was wrong, and every record was right.

- **Shared memory got huge pages**, for 99.9% of one server's 20 GB. The load took 223 s and had no verdict; the balancer copied nothing.
- **No request failed** in a move of 5 GB (27 s), a drain (25 s), two crashes (33 s; limit 17) or three restarts (5.0, 3.8 and 5.3 s).
- **2.25 M keys a second had no failure** for 6 s, which is the goal's rate for each server. At 3 M, 6% failed, and 96% of those at two gateways. One was of an ejected server, whose tunnel carried a third of the median's bytes.
  Leaving slow gateways gained little there (5.7%): the cluster served 3.2 M at most, so the others had no room.
- **Copies starved the requests on links that had shrunk.** Every server's link was capped at 200 Mbit/s, a tenth of what it had carried, just as a limper's data began to be copied.
  For all of 80 s the links of four donors and five fillers were about 90% full, 39 to 74% of the requests failed outside the overload, and `gimbal check` found 697 requests with no answer within 2 s. Its other promises held.

The model in `link_pace_test.cc` shows a likely cause. A connection allows itself the delay of one burst and one packet at its own pace, and this tunnel's packets have 60 KB. The more connections share a link, the slower each is, and the longer the queue that it takes for none.

| mean queue in ms, 20 to 30 s after a link fell to 25 MB/s, half of which requests take | 2 connections | 6 | 12 |
|---|---|---|---|
| packets of 1,448 bytes | 4.5 | 5.1 | 7.1 |
| packets of 60 KB | 12 | 194 | 243 |

So Ethernet should meet this only on links some forty times slower. That was not tried, and the pace was not changed.

### The last run

It is one run, of 0b3f750f, on ninety other machines of the same kind. **Nothing was lost or wrong. No other goal was met, and the misses are larger than in the run before.**
All 3,000,000,000 records were right, and 44.5 M written keys were read back. A history of 133,610 operations kept every promise but the 2 s: six answers took up to 3.0 s.

| | goal | b773a5a8 | this run |
|---|---|---|---|
| the move; the drain; the repair, s | 290; 140; 92 | 144; 28; 95 | 92% after 125; not shown; **no end in 200** |
| 13.5 M keys a second | no failure for a minute | 0.035% failed in 6 s | **28% failed** in a minute |
| seconds in which a tablet lacked a copy, before any fault | under a tenth | 203 of 204 | **113 of 113** |
| an overload; restarts | | | not played; refused |

The budget cut the move and the drain short of their goals' times, and the drain had little to give, so those two are neither met nor refuted.

**These hosts took much more**, and one run cannot say how much of the difference is theirs and how much the program's.

| during the two crashes' repair | b773a5a8 | this run |
|---|---|---|
| servers that lost 3.2 of their 8 cores or more, on average; 2 or more | 4.0; 11 | 8.4; 21 |
| servers that were limping | 5.2 | 12.0 |
| packets that the median server repeated in a second | 1.6 | 21 |
| stolen cores of the median clients' machine | 0.16 | 0.68 |

One stream carried 279 MB/s for the median pair before the load, and 240 after it; the slowest pair had 62 and 24. Three into the spare carried 792, and then 169.

**It did not go by the script.** The load ran into full servers, and used up its 540 s. We gave six moves by hand, and wrote the unfinished 11% of the slots again from 76 machines, in 137 s.
The move was then refused, and a restart too: one tablet would have been without three of its holders. To be sure of the check, we played it next, then the minute at 13.5 M, and the move last. So the check did not follow those two; the generators found no wrong answer in the first, and the second's were not collected.
The climb, the overloads and the minute with `--leave-after` were left out. It cost 380 core-hours.

Cores are those of the median server, of its 8. No machine used a disk.

| phase | took | the limit, and how it is counted | half; 90%; the last | computing, sending, waiting | why the last were last |
|---|---|---|---|---|---|
| loading | **no end in 540 s** | 80 s: a server's 22 GB through one stream | 175 s; 80 of 91 by 335 s; ten never | Up to the half: shards 1.5, page faults 0.35, the loader 0.5, the tunnel 1.1, stolen 0.2, idle 4. 139 MB/s out, which is half of a stream. | Their writes got `OOM`, and a loader then begins again. 249 GB were copied meanwhile. See gap 1. |
| a move of 20 GB | **18.4 GB in 125 s**, when we stopped | 83 s by one stream, and 118 by the three into the spare | 13 of its 16 waves were done | The target computed on 2.2 to 3.9 cores, and took 61 to 244 MB/s, by tens of seconds. | A source limped, and slots waited for another limper to come back. |
| a drain, with no move before it | **one tablet of 1.3 GB was left after 80 s** | none: it had no settled data to give | not recorded | 1.1 cores were stolen, and the tunnel took 1.6. | That tablet's filler was limping. The spare had only 13.6 GB of seats that repairs gave it in the one second for which it was not draining. Those also got the first move refused. |
| two crashes in one team | **nine tablets were left after 200 s** | 31 s: one survivor's last copies through one stream | of the fillers: 62 s; seven of 47 never | It waited: the median server sent 11 MB/s, with 4 cores idle. **Some tablet had one copy for 135 s.** | Seven of the nine were being copied to three servers that lost 2 to 5 cores, and took 17 to 29 MB/s each. See gap 2. |
| reading every record | 93% in 84 s; the rest in 39 s more, from other machines | 30 s: 7.3 GB through one stream | 39; 75 s; six were cut off | The reader 1.7, shards 0.9, the tunnel 1.3; 195 MB/s each way | Five of the six ran on the five most robbed machines. |

| | at rest | the drain | the repair | 13.5 M |
|---|---|---|---|---|
| keys a second served, M | 1.35 | 1.35 | 1.34 | 9.66 |
| failed | 0.02% | 0.2% | 0.7% | 28% |
| auctions: median; p99, ms | 59; 864 | 71; 832 | 75; 1,268 | 1,471; failed |
| tablets that lacked a copy, on average | 16% | 23% | 26% | 9% |
| gateway; shards; tunnel, cores | 0.4; 0.7; 1.6 | 0.4; 0.7; 1.6 | 0.4; 0.7; 1.6 | 1.2; 1.4; 1.6 |

### What stands in the way

1. **The balancer judges a load by what has arrived, and a slow team looks empty.** One server limped before the load, and one heir took most of its seats, so that it had 1.5 shares.
   The balancer now lets growth be until a server is 90% full. That heir was at 132 s, and refused writes from 158 s on. The balancer then made 79 changes in 5 s, 53 of them towards fifteen servers that lagged:
   the most robbed server was 28% full where the median was 61%, and ended with 792 slots. The mean is 546, and about 670 fit. The script turned the balancer off from 270 to 448 s, so it could not correct that sooner.
   **So raising its limit from 75% to 90% was no cure, and probably made this worse.** It would have to weigh the slots that are still growing, or the first layout's even shares.
2. **A limping server is the only one with room.** Ejected servers are emptied in the end. That and the two crashes took the median server to 86% of its memory. Placement ranks staying under 90% above being quick, so repairs went to the emptied limpers.
   With a tenth of the servers out, 79% is too full. More memory, or letting a repair take a sound server to 95%, were not tried.
3. **Clients stay at a gateway that cannot serve them.** At only 1.35 M, two gateways gave up 99.8% of all that was given up during the repair. Both their servers had been found limping. At 13.5 M six gateways lost 89 to 99% of their requests.
   The server is not told of its verdict, so neither its `/readyz` nor its gateway sends anyone away.
4. **Under load, slow members are not ejected.** At 13.5 M the median gateway lost 18% of its requests too, though the median server had 3 cores idle. Eight servers were robbed of 3.2 cores on average, and five were limping.
   There was no new verdict in that minute. For 32 s of it the coordinator took the links for full, and then replaces nobody. Of the run's 51 verdicts, only one shows the mark of the new rule for robbed machines: a round trip under the old bar, and stolen time.
   Whether the gateways' door refused more than would have failed anyway is unknown, since one counter has both.
5. **The lacking copy** is as [above](#would-the-mends-cure-that-run). In 112 of those 113 s some server had lost half of its CPU time over the last 5. Had each of their 11 verdicts lasted only 5 s, 45 would still have lacked a copy.

**Wrong guesses.** Fifteen servers showed none of gaps 1 and 2, since they were 68% full and none limped in their load. The script should not let one refused write send a loader back to its start, nor let the spare take repairs before its move.
It also prints a time for a restart that was refused, before the note that says so.
