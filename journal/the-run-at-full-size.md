# The run at full size

## The questions

Three billion records in three copies take 2.3 TB, and one machine has 125 GB. So only a cluster can say:

1. Do a move of 20 GB, a drain and a restart end among a hundred full servers and 4,000 clients, and at what share of a bare TCP stream?
2. Is anything repaired needlessly? [The last such run](the-work-that-did-not-land.md) replaced eight sound servers, which ten machines had not foretold.
3. How long do two crashes of full servers stop requests, and leave copies missing?
4. What is the highest rate served?
5. Is every answer right, and every record afterwards?

The machines have 8 cores and 32 GiB, so the smallest cluster has 105 servers of 23 GB without disks, a spare, a control machine and the clients' machines.
A rehearsal on nine servers that are just as full comes first. It asks how long each step takes, and whether a server stays within its machine's memory.

## The rehearsal

Nine servers, a spare and 400 clients, at 60,000 keys a second with Zipf 0.99. It took 57 core-hours. Each figure is one run.

| | |
|---|---|
| the first load, with the balancer off | One server limped for 65 s, and was given up after 25. Its tablets went to the only two other servers of its zone, and one of those reached `OOM`. The rig now loads with the balancer on, and only the records that its events need. |
| 257 M records | loaded in 193 s |
| two full servers are killed, one of them a move's source | Every tablet served after 0.18 s, and the clients' longest outage was 0.52 s. Three copies took 188 s, for 39 GB. No answer was wrong, and `gimbal check` passed. |
| the restart | Not played: it waited for a cluster in which nothing moved. A fault now waits only for its own servers' tablets. |
| reading every record | Spoilt by our script, in which the first machines to finish stopped their servers. With 50 M records and no such mistake, all were right. |
| the highest rate, keys a second: stock; Gimbal's client | 309,000; 305,000. With uniform keys and deeper queues, 379,000; 827,000. |
| a move at 389f8540 | 14 MB/s, where a stream carried 225 |
| with b29995dd's rule for the link | 29 MB/s, where a stream carried 132. That move was smaller, and copied first. Windows were mostly 5 to 50 KB with either rule. |

## The run

[scale.md](../docs/scale.md#three-billion-records) has the results. The servers ran c1b95625.

```sh
day="python3 -m benchmarks.bad_day --hosts … --index $I --clients 20 --records 3G --bidders 4000 --threads 3
     --no-disk --memory 29G --move-mb 20000 --restarts 1 --events steady"
$day start; $day stream; $day load
$day play --rate 600K --zipf 0.9 --at $T --drained s71 --crashed s50,s51 \
     --events steady:5,sham:3,steady:2,move:26,drain:36,restart:20,crashes:22
$day verify
$day peak --unit 8 --at $P --zipf 0.9 --rate 2M    # then three closed loops
```

We chose Zipf 0.9 because at 0.99 the top key alone would have nearly saturated one of these machines. The run took 896 core-hours. About 360 of them were
wasted, since the loaded cluster stood idle for 22 minutes before its day began. So nothing could be repeated.

### What went wrong

The first two have since been [reproduced in the simulator, and mended there](full-links-are-not-broken.md).

**An overload changed the members of every tablet.** All 125 machines but the coordinator's opened their connections and offered 2 M keys a second. Within six seconds the coordinator was finding broken links. It logged 9,902
changes of members for that reason, 1,784 because a new owner could not reach the earlier members, and 573 for lack of memory. It declared only one server down, for 0.2 s, and logged no congestion.
Under 1% of the requests were served. Forty seconds on, all 764 tablets served again, but all were under repair, with 1.04 TB to copy. After 90 s more, when we stopped, 322 GB had been copied and 752 tablets were left.
Our guess is that `watch/verdict` sees congestion only when servers are unheard, and that here they went on reporting while their links to each other stalled.
We would next call it congestion when many links are silent at once, and give copies that replace a broken link the budget that those of a limping server have.

**The drain did not end.** It took no step in its first 220 s, copied 12 GB in one minute, and later crawled at 3 to 4 MB/s or waited. After 15 minutes the server still held 0.6 of its 23.8 GB.
Some tablet was under repair in nearly every sample, because some server was limping or catching up. `Balancer::MustYieldToRepair` stops a drain for a repair that copies anywhere in the cluster, which would explain the waits,
though not the crawl. It should yield only on the servers that the repair uses.

**Gimbal's client failed where its own machine was short of CPU time.** Five of its ten machines failed 1,402,832 requests, in spells of 8 to 25 s, and one of them in 284 of the 1,140 seconds.
The examples say that sound servers "could not be reached". Their hosts took 7 to 21% of their time in those spells, and each thread ran 50 clients. One machine of stock clients, which lost 22%, failed 1,765.
Our guess is that the client gives its connections up when it is late itself, and that dialling them again keeps it late.
One cause has since been mended: a poll read only 64 sockets, and called the replies in the others late (`ClientTest.RepliesThatWaitedForABusyThreadAreNotLate`). No other is known, so there is no expected failure. Only another such run can show that it was the only one.
We tried a small one: 50 clients on one thread of `gimbal bench` and five servers, with the thread stopped for 20% and for 91% of the time. None of 214,206 requests failed. But none failed with the old poll either, so that shows nothing.

**The double crash was not played.** One of its victims was limping, so the rig took its tablets to lack a copy. A machine that was lost by itself, 66 s into the move, gave one crash instead.
It was also to have read 28 M of the records at the end, and nobody else did.

**`gimbal check` failed**, with one answer that was not `timely`. We did not keep its history, so we do not know which.

### Wrong guesses

- **The move would take eleven minutes**, as the rehearsal said. It took 85 s, with the same rule for the link. We do not know why. It had more donors, and the hosts were noisier.
- **A hundred machines would bear 2 M keys a second**, which is about half of the rehearsal's highest rate for each server. They did not, and so the search for the highest rate began by wrecking the layout. Rise to it in steps.
- **Noise would replace servers, as it did last time.** There were 33 verdicts of limping, on 23 servers, and stand-ins sat out all but one.
