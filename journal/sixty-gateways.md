# Sixty gateways

## The question

The gateway had never run between machines. What binds there, on the way to 13.5 M keys a second on 60 servers, and does gathering gain anything?
Nine servers at the same rate for each can say what a machine's CPUs and network bear. Only sixty have sixty links from each gateway, and so its nearly empty packets.

All runs are of `python3 -m benchmarks.fleet`: plain clients, Zipf 0.8, one write in nine, no disks, and steps of 4 s unless it says otherwise. A bidder pipelines an auction's five writes.
The machines are virtual, and their network is a tunnel whose two threads run on their own cores. **Their hosts take CPU time, unevenly**, so compare only within one table.

## Nine servers: the gateway's thread binds first

Eight cores, three shards, 600 clients, and the gateway before an `MGET` was one object. 2.03 M keys a second is the goal's rate for each server. One run each; auctions' median and p99 in ms.

| | 1.2 M | 2.03 M | at 2.03 M: gateway's cores; packets out a second |
|---|---|---|---|
| one gateway thread | 266; 5,100 | failing | 0.8, which with the stolen time is all |
| three | 75; 209 | 142; 1,800 | 1.56; 15,400 |
| three, with no gathering | 79; 184 | 259; 2,800 | 1.57; 34,600 |
| three, with fixed ticks of 10 ms | 65; 209 | 113; 1,400 | 1.37; 15,600 |
| three, with no writes | | 24; 351 | 1.38; 14,300 |
| three, with each write sent by itself | 92; 433 | | |

- A key cost the gateway 6 to 7 µs, and a connection could have only 512 in flight, so one late reply put it behind for good. Both have since been mended.
- Writes cost the shards as much as the reads did: 0.7 cores of 1.35.
- At that rate a server sends 100 MB a second, and each of the tunnel's threads is 50 to 70% busy. **So even a perfect store has little room on these machines.**

## Sixty: the weakest machine, and what the coordinator does about it

Eight cores, two gateway threads, 4,000 clients. The hosts took 0.8 to 1.6 cores from the median server, and 4.6 to 5.9 from the worst.

The first step, of 2.7 M keys a second, failed 0.3% of them and changed 153 members in 4 s, since four to six servers limped at a time. Their stand-ins came from all over the zone, and the balancer passed ownership back and forth within 100 ms.
The cluster never settled again. Seven steps of 5.4 M with gathering served 78 to 99.6%, in no order that the settings explain; one with none served 11%.
**The wrong plan was to compare settings on a cluster that was changing.** A last series on a fresh layout was lost, because its files could not be fetched.

## Sixty again, with the layout held still

Four cores, two shards and two gateway threads, with limping and the balancer turned off and 3 s of grace. The hosts took 0.2 cores from the median server, and 1.5 to 2.3 from the worst.
The settings were switches in a throwaway build, which the history keeps. Packets are the median server's; the last three columns are one server's, with TCP's bare acknowledgements.

| 2.7 M keys a second, one run each | failed | auctions: median; p99, ms | packets out a second | of the gateway | replies to gateways | the log |
|---|---|---|---|---|---|---|
| no gathering | 26% | failing | 47,200 | 20,800 | 23,400 | 9,800 |
| gathering while answers are awaited, as before | 0 | 71; 267 | 27,400 | 11,400 | 12,600 | 4,400 |
| gaps of two queues for reads and four for writes | 0 | 63; 184 | 22,900 | 9,900 | 9,500 | 4,600 |
| the same, and threads rest 1 to 2 ms between turns | 0 | 57; 200 | 21,100 | 8,400 | 8,200 | 4,200 |
| fixed gaps of 20 and 30 ms, late replies held for the next packet, and rests | 0 | 61; 210 | 15,100 | 4,500 | 4,300 | 3,900 |

| 4.5 M, two runs each, in turn | failed | auctions' p99, ms | packets out a second |
|---|---|---|---|
| as before | 1,167; 4,267 | 1,338; 1,461 | 27,400; 27,800 |
| **gaps of four and eight queues, and late replies held** | **0; 0** | **259; 384** | **20,100; 19,800** |
| the same, with rests | 0; 0 | 268; 835 | 18,600; 17,900 |
| fixed gaps, with rests | 0; 32,198 | 225; 1,462 | 17,500; 17,300 |

**So gathering stays**: without it this network carries less than 2.7 M. But it sent 27,400 packets at both rates. A link that sends as soon as it is answered fills the tunnel of the *median* machine, whatever the load,
and a machine that has half its CPU time then fails. A gap that no answer cuts short leaves room.

All rows with gaps but the bold one also held a client's replies until its pipeline was answered, and those at 2.7 M counted a read as late only beyond four queues. Neither was measured by itself.

## What was built

`client/link/gap.h`: eight times the usual queue beyond 1.5 ms, up to 35 ms, and two thirds of that for reads.

- **The gateway names the gap** (`GIMBAL GAP`). In the trial each server chose its own from its pings, for every multiplexed connection. That would hold the reply of a direct client that writes one key at a time, and sends nothing more until it has it.
- **Few servers get no gap.** With a fixed number of requests in flight, the queue is the batch itself, and a gap would only feed it.
- **35 ms**, because TCP acknowledges in a packet of its own after 40. The gateway's bare acknowledgements fell from 3,000 a second to under 1,000 once replies went with the next packet's answers.

## Where the time goes

Sixty servers of 8 cores with three shards and two gateway threads, 60 M records, and 4,000 clients on 18 machines. This build also has the coordinator's new rules for slowness and the budget for a full link,
and these hosts took less than the first sixty's, so the gain over those is not the gap's alone. Each row is one run; all are on the same machines.

**The limit is about 15 M keys a second.** The median server never sent more than 132 MB a second through its tunnel, and 13.5 M keys take 116. Its shards were then under half busy, and its gateway 70%.
The least latency is two round trips of 2 ms for an auction, and three for a write.

| keys a second; for how long | failed | auctions: median; p99, ms | writes | members changed; MB copied | cores: gateway; shards; tunnel and kernel | stolen: median; most | packets out; MB out |
|---|---|---|---|---|---|---|---|
| *as it comes* | | | | | | | |
| 2.7 M; 5 s | 0.04% | 71; 601 | 151; 1,810 | 4; 22 | 0.5; 0.7; 1.5 | 1.1; 4.7 | 21,800; 25 |
| 4.05 M; 5 s | 0 | 75; 450 | 117; 596 | 19; 56 | 0.6; 0.7; 1.5 | 1.2; 4.6 | 22,600; 37 |
| 5.4 M; 5 s | 0 | 87; 260 | 100; 268 | 20; 841 | 0.7; 0.8; 1.5 | 0.8; 4.1 | 23,200; 50 |
| 8.1 M; 5 s | 3 requests | 108; 469 | 129; 969 | 55; 752 | 0.8; 1.0; 1.6 | 0.5; 3.8 | 24,600; 74 |
| 10.8 M; 5 s | 0 | 133; 663 | 150; 562 | 9; 606 | 1.0; 1.1; 1.6 | 0.5; 3.6 | 24,000; 96 |
| 13.5 M; 5 s | 0.4% | 176; 2,934 | 301; failed | 4; 138 | 1.1; 1.2; 1.6 | 0.5; 3.3 | 23,500; 116 |
| 10.8 M; 60 s | 1.7% | 209; failed | 402; failed | 345; 7,439 | 1.1; 1.2; 1.5 | 1.0; 3.1 | 22,700; 98 |
| *a fresh layout, and the balancer off* | | | | | | | |
| 10.8 M; 60 s | 1.2% | 142; failed | 209; failed | 0; 699 | 1.0; 1.1; 1.5 | 0.7; 4.1 | 22,900; 95 |
| **8.1 M; 60 s** | **0** | **92; 251** | **100; 251** | **0; 0** | 0.8; 0.9; 1.5 | 0.8; 2.7 | 25,000; 71 |

Loading took 8.2 s for half of the machines, 13.2 for 90% and 15.5 for the last, at 50 MB a second each way. No answer was wrong; 51 M written keys were read back, and all 64 M records were right after the overload below.

- **Machines mostly wait.** At 8.1 M the median one computes on 3.3 of its 8 cores. Of an auction's 92 ms, 44 pass in the gateway, by its mean; up to 23 of those are the gap. The rest lie between it and the client, in two tunnels. Threads wait 0.7 s a second for a CPU although cores are idle; that was not traced.
- **Packets no longer grow with the rate**, but bytes do. The goal needs 88% of what the median machine's tunnel carries.
- **The last are last because of their hosts.** A server that loses 3 to 4 cores falls behind from about 10 M: its gateway's writes took 1.2 s on average, where the median's took 0.13. It then refuses with `overloaded`, or does not answer.
  Every write to its tablets waits for it, and a twentieth of all tablets are its. The run does not keep each machine's figures, so that the slowest is also the most robbed is inferred.
- **The balancer does not rest.** It took 2,855 steps in four minutes, as when one server had 1.60 of its share of the owners' work and another 0.25. It judges by busy time, which the hosts distort.

### Overload

The generators could offer 24.8 M, which is 2.3 times 10.8, for a minute; before and after it they offered 7.56 M. The balancer was on.

| | goal | one run |
|---|---|---|
| served meanwhile | 80% of the capacity | 15.1 M keys a second, but the median auction took 6.4 s, and 39% of the requests failed. The worst second served 3 M. |
| copies made for it | none | No server was found limping or down. **The balancer copied 4.8 GB.** |
| normal again | within 10 s | **No.** Failures fell from 9.6% to 0.12% in 10 s, and ended after 14. The p99 was 3.3 s after 15, and fell by a second each second. |

Before it 0.05% were failing already. A gateway takes in all that its clients send, so seconds of requests wait in their connections, and the weakest gateways work that off slowly.

## What stands in the way of 13.5 M

1. Machines that have half their CPU time, with 12% to spare on the sound ones. Their clients and their ownership would have to go elsewhere within a second.
2. The balancer's copies, which take the tunnel's last room.
3. Bytes. Servers send a read's value twice, and a write's three times. Fewer packets would leave the tunnel more for them: see the last point below.

## Not kept, and not built

- **Rests between turns** saved a fifth to a third of the gateway's CPU time, and half of all threads' waits for a CPU, but no latency here.
- **Holding a pipeline's replies** for a plain client saved about 1,000 packets a second of 20,000.
- **Fewer links for the log.** The first layout already gives a shard two to four peers. About half of their packets seem to be the questions that a backup asks for a waiting read; that is counted from the tick, and was not traced. A tick for those would go straight into the auctions.
- **Writes through the own zone's copy** would leave a gateway 19 links of 59. As a bound on the gain, writes for other zones were simply refused: 18,100 packets in place of 21,100, and a median of 31 ms in place of 57, with a third of the writes.
  It needs a relay between shards that keeps a write's deadline on the owner's clock; the owner's pings already carry that clock.
