# One loop for a gateway and a shard

## The problem

Where a server had one CPU, half of the plain clients' late auctions on [the bad day](a-bad-day.md) were "the gateway awaited its CPU". Among 18 such servers, gateways carried 9,000 to 11,000 auctions a second within a p99 of 3 ms, and Gimbal's client over 23,000.
At 9,000, the two threads were ready to run but waiting for 760 to 800 µs of each auction, and took their CPU 17 times for it.

## What was built

A server whose shards leave no core to spare gives the gateway no thread. Each shard's thread has one worker as a *guest*: the worker's sockets are in the shard's loop, and it ends its turn right after the shard has sent.
A lane no longer asks the kernel for input in each turn, but only when that loop has found some or an alarm is due.

With cores to spare the gateway keeps its threads. Guests everywhere would leave those cores idle, and would double the connections between servers, so that packets were emptier. That was not measured.

## What each option gains

A build with knobs, which the history keeps, on a quiet machine of 32 cores. 18 servers have a CPU each and no disks, and 300 plain clients enter at all of them. Steps last 1 s. Each cell has the median and the p99 in ms, of one run.

| auctions a second | 9,000 | 15,000 | 21,000 | 27,000 |
|---|---|---|---|---|
| a thread of its own | 0.70; 2.0 | 1.2; 4.2 | 2.4; 8.7 | 3.8; 10 |
| again | 0.64; 1.7 | 1.3; 5.2 | 3.5; 12 | 3.9; 10 |
| **a guest** | 0.48; 1.1 | 0.68; 2.4 | 1.1; 2.6 | 1.8; 4.3 |
| again | 0.45; 0.95 | 0.62; 1.4 | 0.90; 2.0 | 1.7; 3.7 |
| a guest, and gateways' writes wait for [the log's tick](cheap-writes.md) | 0.48; 1.1 | 0.87; 2.0 | 1.4; 3.0 | 1.9; 4.2 |
| a guest, with the program's code on huge pages | 0.48; 1.2 | 0.67; 1.8 | 1.2; 3.2 | 2.0; 4.6 |
| a guest, with the heap on huge pages | 0.48; 1.1 | 0.66; 1.7 | 1.1; 2.7 | 1.8; 3.9 |

**The gain is the waiting, and not the CPU time.** At 9,000 an auction took 1,380 to 1,400 µs of CPU time with a guest, and 1,490 to 1,520 with a thread. Both fall behind between 50,000 and 60,000 a second.
Redis ran in [a later series](#beside-the-client-and-redis). The tick saved a tenth of the packets at 21,000 and no latency. None of the last three rows was kept.

## A guest can starve its host

The shard and the gateway each do a bounded amount of ordinary work in a turn, which is fair only while turns are short. The test of hostile clients, run with one CPU for each server, showed it: an innocent `SET` ended `UNCERTAIN` after 1.8 s.
A value of a megabyte, fetched once for 200 clients, made each of the gateway's turns last 80 to 200 ms, and the shard got 0.2 ms after each.

| | the innocent client's longest wait among 200 hostile ones, s |
|---|---|
| a thread of its own | 0.5 to 0.8 |
| a guest | 1.8 to 1.9, with failures |
| *the wrong guess:* each side's costly commands get at most half of the time | the same |
| **after a turn of the gateway's of over 5 ms, a shard with work gets as long** | 0.4 |

The shard's half of the wrong guess stays: while the gateway is busy, the shard's costly requests take at most half of the time.

The next run of that test had the server declared down for 70 ms. The likely cause is one such turn right before a costly request, with no ping answered between them. So a guest now copies large results for 20 ms in a turn, and reads the rest again later.
With 600 clients on one value of a megabyte, the shard's longest `PING` fell from 140 ms, in one run, to 65 and 100. The test then passed, in one run.
**A guest still lengthens the worst turn.** On a CPU that others used too, the shard's own costliest requests took 230 to 340 ms, and the gateway added up to 115 to those turns.

Another guess was that a client which has fallen behind would never catch up, since pipelines yield to short requests and nearly every shared turn has one. So they got half of the time unless the shard had a backlog.
That changed nothing from 9,000 to 60,000 a second, nor after a pause of 60 ms, and was removed. After that pause a guest's p99 is worse than a thread's: 78 against 74 ms at 15,000, and 105 against 88 at 24,000, in one run each.

## The beat and the gaps stay

The hope was that one loop batches by itself, so that [rests and gaps](a-beat-on-a-saturated-cpu.md) could be deleted. Sixty servers on 20 CPUs, entering in one zone; one run each, with up to 1% of the time stolen:

| auctions a second | 12,000 | 20,000 | 28,000 |
|---|---|---|---|
| **as it is** | 5.7; 13 | 9.9; 22 | 17; 41 |
| without rests | 7.8; 18 | 19; 44 | 44; 174 |
| without the gap that follows the queue | 6.4; 13 | 25; 53 | 33; 73 |
| without rests or any gap | 7.8; 16 | 29; 80 | 191; 1,005 |
| *on a quieter host:* as it is | | 7.5; 15 | 13; 30 |
| the same, with a thread for the gateway | | 8.8; 22 | 13; 34 |
| a guest, and shards ask for time slices of 0.2 ms | | 9.9; 23 | 17; 41 |

Servers that share a CPU still take it from each other, so both are needed. Rests at a light load, for direct clients too, tripled a stock client's median, and the CPU time moved by -7 to +10%.

## Where the time goes

18 servers with a guest each, at 21,000 auctions a second. The typical auction took 0.9 to 1.1 ms, and the slowest 1% over 2.0 to 2.6.

| for an auction and its five writes | 21,000 a second | 50,000 |
|---|---|---|
| CPU time, µs | 820 to 830 | 350 |
| **the limit:** [the bare model](a-beat-on-a-saturated-cpu.md#where-the-time-goes), whose packets are full | **217** | **217** |
| ready, but waiting for a CPU, µs | 7 to 10; with a thread, 680 to 710 | |
| the CPUs are busy | 96% | 98% |
| median; p99, ms | 0.9 to 1.1; 2.0 to 2.6 | 14; 37 |
| packets | 49 | 17 |
| between the client and its gateway | 12.4 | |
| between gateways and shards | 19.0 | |
| the log and the pings | 15.1 | |
| TCP's bare acknowledgements | 6.2 | |

The four kinds were counted over a slightly longer time than their total, so they add up to more.

- **Threads now compute, and do not wait.** A profile among three servers had 44% of the time in the kernel, most of it in `send`, and no function of Gimbal's over 3.2%.
- **The cost is the packet, at 17 to 24 µs with the cold caches around it.** Only waiting fills packets: at 50,000 a second an auction is within twice the limit, and takes 14 ms. So the rate within 3 ms grows only with fewer packets.
- **About 34 of them are for the five writes**: ten with the client, about nine with owners, and the log. Passing writes through the own zone's copy would save about seven, and was not built. It needs a relay between shards that keeps a write's deadline.
- **The last auctions** were not traced. Not tried either: a cheaper `ONCE`, whose handler is 1.5% of the profile, and a build guided by profiles.

## Beside the client and Redis

`./dev bench gateways --seconds 1 --records 2M` at 13264f77, on two virtual machines of 32 cores. The ways took turns; rows with a star are from the second machine. Cells have the auctions' median and p99 in ms.
The share of CPU time that the host took is over a whole run, with its load. Over 1% voids a run, but less did harm too.

18 servers with a CPU each (`--servers 18 --all-zones`). On the first machine a run ended at a p99 of over 5 ms.

| gateways; the host took | 1,000 a second | 15,000 | 18,000 | 21,000 | 24,000 | 27,000 | 30,000 |
|---|---|---|---|---|---|---|---|
| 0.87% | 0.42; 0.77 | 0.95; 4.1 | 1.2; 4.2 | 1.3; 3.1 | 2.1; 5.5 | | |
| 0.04% | 0.41; 0.80 | 0.63; 1.5 | 0.87; 2.2 | 1.2; 2.6 | **1.1; 2.8** | 1.6; 3.5 | 2.4; 4.9 |
| 0.08% | 0.41; 0.71 | 0.72; 1.8 | 0.92; 2.2 | **0.97; 2.3** | 1.7; 3.7 | 2.2; 5.2 | |
| 1.3%, void\* | 0.46; 1.2 | | 1.4; 6.9 | 1.8; 7.3 | 1.8; 5.1 | 2.4; 7.1 | |

| Gimbal's client | 1,000 | 23,000 | 30,000 | 37,000 | 44,000 |
|---|---|---|---|---|---|
| 0.34% | 0.33; 0.72 | **1.0; 2.6** | 1.7; 3.4 | 2.8; 20 | |
| 0.01% | 0.28; 0.51 | **0.78; 2.0** | 1.3; 3.1 | 2.1; 5.2 | |
| 0.02% | 0.29; 0.57 | 0.70; 1.7 | **1.3; 2.9** | 2.1; 4.9 | 4.2; 147 |

| Redis 8.8 | 1,000 | 7,000 | 10,000 | 13,000 | 16,000 | 20,000 | 24,000 |
|---|---|---|---|---|---|---|---|
| 0.08% | 0.48; 2.9 | 0.62; 14 | | | | | |
| 0.08% | 0.49; 1.2 | 0.58; 1.7 | 0.67; 2.1 | 0.79; 2.0 | 0.88; 2.2 | **1.2; 2.6** | 2.0; 5.2 |
| 0.96% | 0.51; 1.1 | **0.68; 2.0** | 0.93; 3.4 | 1.3; 4.6 | 1.4; 12 | | |
| 1.7%, void\* | 0.53; 1.9 | | | 1.0; 3.7 | 1.5; 5.7 | 2.6; 11 | 3.2; 11 |
| 0.43%\* | 0.49; 2.1 | | | 0.97; 3.5 | 1.1; 3.9 | 1.5; 4.7 | 2.1; 6.4 |

Bold marks the last rate within 3 ms. Redis had only one run that was both quiet and whole, so the comparison rests on that one; the 14 ms in its first was not traced.
**Both goals are missed.** Gateways carry 1.05 to 1.2 times that run's rate, where the goal was 1.5, and the client 1.15 to 1.5 times, where it was 2.5.
At a light load a gateway adds 0.09 to 0.13 ms to the client's median, within the goal of 0.2.

Sixty servers on 20 CPUs, entering in one zone. A run ended at a p99 of over 30 ms.

| | the host took | 1,000 | 16,000 | 20,000 | 24,000 | 28,000 |
|---|---|---|---|---|---|---|
| gateways | 0.79% | 0.75; 1.6 | 8.1; 21 | 11; 24 | 13; 30.6 | |
| | 0.11% | 0.74; 1.5 | 7.1; 17 | 9.4; 20 | 13; 30.3 | |
| | 2.0%, void | 0.80; 1.9 | 9.0; 26 | 14; 43 | | |
| | 0.06%\* | 0.68; 1.2 | 6.1; 13 | 7.7; 16 | 10; 24 | 15; 35 |
| the client, in the same clusters | 0.79% | 0.57; 1.8 | 3.4; 9.4 | 14; 59 | | |
| | 0.11% | 0.52; 1.0 | 2.5; 5.9 | 5.7; 29.5 | 125; 490 | |
| | 2.0%, void | 0.62; 1.8 | 3.6; 13 | 8.5; 42 | | |
| | 0.06%\* | 0.49; 1.0 | 2.2; 6.9 | 4.3; 13 | 7.2; 195 | |

Gateways carry 1.0 to 1.25 times the client's rate, where **the goal was two**, and the client's last p99s are mostly its generator's lag. At a light load they add 0.17 to 0.22 ms.
These rates are a step below [those with a thread for the gateway](a-beat-on-a-saturated-cpu.md#where-the-time-goes), 24,000 to 28,000. The two series did not take turns, so the cause is not known.

## The direct path beside 0.3.0

Nine servers of each version, with disks, ran at the same time on the same three CPUs, so that both had the same noise. 0.3.0's generator drove both at 400 auctions a second. Two runs, in µs of the servers' CPU time for an auction:

| | 0.3.0 | now | more |
|---|---|---|---|
| a stock client | 1,457; 1,277 | 1,495; 1,311 | 3% |
| Gimbal's client | 1,376; 1,303 | 1,455; 1,351 | 4 to 6% |
| the same without writes | 601; 580 | 644; 597 | 3 to 7% |

Packets were the same, within 2%. So the direct path costs 3 to 7% more, which does not explain the 14 to 21% fewer requests that were once seen on starved CPUs; that case was not run again.
The profile shows no single cause. The largest new item is reading the thread's wait for its CPU every 5 ms, at 1.3%.
