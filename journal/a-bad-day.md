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
`tests/open/scripts/lossy_zone_makes_auctions_late.py` shows the packet loss alone, in one direction: 5 to 6% of the auctions are late.

## How far to trust the first day

- Trouble fills most of these 112 s, so the day's figure is far above what the same events would give in 24 hours.
- Servers that share CPUs lend each other time. So the viral key and the regions are much easier than on separate machines.
- The load was probably under 70% of capacity. The search took 80,000 for that, because 82,000 had 3.8% late; yet 100,000 had none
  late, and missed only by a p99 of 3.6 ms. A rate is now given up only after two tries.
- Today's client library cannot write to 60206d1's servers, so that day had only stock clients (`--kinds stock`).

## Three days at cfa7e94d

[scale.md](../docs/scale.md) has every event of these three runs, made with `--unit 6`, so 168 s. No older code was run beside them. The first column is the first day's,
from above, with shorter events and another rate.

| % of auctions over 10 ms: stock; Gimbal's client | 3ff0764e | first run | second | third |
|---|---|---|---|---|
| *keys a second* | 56,000 | 76,000 | 40,000 | 129,000 |
| *CPU time that the host took, s* | 38 | 794 | 90 | 1.6 |
| regions wake | 0.01; 0.01 | 38; 33 | 0.56; 0.21 | 3.3; 2.1 |
| a drain | 0.06; 0.06 | 12; 8.6 | 0.53; 0.15 | 2.3; 1.1 |
| a bulk reload | 4.5; 2.4 | 70; 67 | 12; 9.1 | 13; 11 |
| 3% loss to one zone | 37; 26 | 32; 0.26 | 32; 0.25 | 38; 0.31 |
| a zone is lost | 23; 12 | 17; 5.5 | 16; 2.4 | 15; 4.2 |
| it returns | 1.6; 1.6 | 26; 23 | 1.2; 0.73 | 9.5; 7.9 |
| **the day** | **5.6; 3.3** | **23; 17** | **5.0; 1.0** | **6.5; 2.1** |

- **Better in all three:** lost packets for Gimbal's client, and the lost zone for both kinds.
- **Worse in all three,** even at the lower rate: the reload, the regions and the drain. The cause is not known. The reload wrote 124,000, 229,000 and 290,000 records a second; `--marked-reload` was not run.
- Tablets were still moving at the end of the regions and of the restarts in every run.
- The search for capacity gave 108,000, 57,000 and 184,000 keys a second for the same program. To compare two programs, give both one `--rate`.
