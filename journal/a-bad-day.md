# A bad day, by a timetable

## The problem

The goal is 99.9% of auctions within 10 ms through a day of trouble. Each kind of trouble had a benchmark of its own, mostly on five
servers, so nothing said which was worst. The rig for many machines was another program, which nothing ran on one.

## The options

| design | result |
|---|---|
| a conductor that starts each event when the last has settled | It needs a remote shell or an agent on every machine. |
| one command on all machines for each event, as at 67cd2af | The clients start again for each, so none has an old map or a backlog. |
| **one timetable, which every machine follows by its clock** | Chosen. One machine runs the same command in 64 network namespaces. An event can begin before the last has settled; the table says so. |

Packets are dropped as they arrive, since a sender's TCP is told of a drop on the way out.

## The first day

One run each, in turn on a quiet machine of 32 cores: `./dev bench bad-day --records 6M --unit 4`, so 112 s. Sixty servers of one shard,
with disks, shared 19 CPUs. The rate was 56,000 keys a second from 400 clients. The host took 38 s of CPU time in the first column's
run, 6 s in 60206d1's and 1 s in Redis's. Redis had 20 primaries and 40 replicas, `appendonly`, and a node timeout of 2 s; it does not wait for its replicas.

| % of auctions over 10 ms | 3ff0764e: stock; Gimbal's client | 60206d1, stock | Redis 8.8, stock |
|---|---|---|---|
| steady | 0; 0 | 0.08 | 0 |
| a viral key | 0; 0 | 0.06 | 0 |
| regions wake | 0.01; 0.01 | 0.06 | 0 |
| a move of 42 MB | 0; 0 | 0.12 | 0.09 |
| a drain | 0.06; 0.06 | 0 | 0 |
| a bulk reload | 4.5; 2.4 | 0.24 | 0.14 |
| three restarts | 1.7; 0.08 | 1.4 | 1.0 |
| two crashes in mid-move | 3.0; 0.13 | 2.2 | 28 |
| **3% loss to one zone** | **37; 26** | 37 | 24 |
| **a zone is lost** | **23; 12** | 20 | 38 |
| it returns | 1.6; 1.6 | 0.44 | 2.8 |
| **the day** | **5.6; 3.3** | 4.9 | 8.3 |
| the longest outage, s: restarts; crashes; the zone | 0.30; 0.41; 3.2 | 0.30; 0.39; 3.9 | 0.06; 3.3; 4.5 |

No generator saw a wrong answer or a lost write in any of the three, and all 6.4 M records were read at the end. `gimbal check`
passed Gimbal's two days. In Redis's it found only 44 replies that Gimbal does not document.

**The goal is missed by far, and moves are not why.** Packet loss is the worst, even for Gimbal's client, which has two sound copies to
read from. A stock client waits 2 s for a silent server, which is most of its outage when the zone goes. At 3ff0764e the balancer was
still moving tablets at the end of four events in which 60206d1's had settled. Whether that, or the stolen time, explains the reload is not known.

## How far to trust it

- Trouble fills most of these 112 s, so the day's figure is far above what the same events would give in 24 hours.
- Servers that share CPUs lend each other time. So the viral key and the regions are much easier than on separate machines.
- The load was probably under 70% of capacity. The search took 80,000 for that, because 82,000 had 3.8% late; yet 100,000 had none
  late, and missed only by a p99 of 3.6 ms. A rate is now given up only after two tries.
- Today's client library cannot write to 60206d1's servers, so that day had only stock clients (`--kinds stock`).
