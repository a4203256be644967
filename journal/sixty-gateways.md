# Sixty gateways

## The question

The gateway had never run between machines. What binds there, on the way to 13.5 M keys a second on 60 servers, and does gathering gain anything?
Nine servers at the same rate for each can say what a machine's CPUs and network bear. Only sixty have sixty links from each gateway, and so its nearly empty packets.

All runs are of `python3 -m benchmarks.fleet`: plain clients, Zipf 0.8, one write in nine, no disks, steps of 4 s. A bidder pipelines an auction's five writes.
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

## Not kept, and not built

- **Rests between turns** saved a fifth to a third of the gateway's CPU time, and half of all threads' waits for a CPU, but no latency here.
- **Holding a pipeline's replies** for a plain client saved about 1,000 packets a second of 20,000.
- **Fewer links for the log.** The first layout already gives a shard two to four peers. About half of their packets seem to be the questions that a backup asks for a waiting read; that is counted from the tick, and was not traced. A tick for those would go straight into the auctions.
- **Writes through the own zone's copy** would leave a gateway 19 links of 59. As a bound on the gain, writes for other zones were simply refused: 18,100 packets in place of 21,100, and a median of 31 ms in place of 57, with a third of the writes.
  It needs a relay between shards that keeps a write's deadline on the owner's clock; the owner's pings already carry that clock.
