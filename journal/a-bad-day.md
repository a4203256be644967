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

## The method

```sh
./dev bench bad-day-18                                               # about three minutes
./dev bench bad-day-60                                               # the same
./dev bench bad-day                                                  # about seven minutes
./dev bench bad-day --servers 6 --records 1M --rate 20K --unit 2     # a trial
./dev bench bad-day-18 --system redis                                # redis-server 8.4 or later, from PATH
GIMBAL=old/gimbal GIMBAL_GENERATOR=old/gimbal ./dev bench bad-day-18 --kinds stock,gimbal,gimbal --no-causes   # 0.3.0
```

Servers of one shard with disks, in three zones, take auctions of 40 with Zipf 0.99 from 400 clients, and five writes for each. The goal is that at most 0.1% of the auctions
take over 10 ms. It is judged on the first two days, in three runs of each that are not void; [the manual](../docs/benchmarks.md#a-bad-day) has the figures. They need 32 CPUs, user namespaces and nftables.

| day | servers | clients | keys a second |
|---|---|---|---|
| `bad-day-18` | 18, each with a CPU of its own | a third each of stock, plain and Gimbal's, in zones | 434,000 |
| `bad-day-60` | 60, pinned to 18 CPUs; each CPU serves one zone | the same | 158,000 |
| `bad-day` | 60, which share 19 CPUs and lend each other time | half stock and half Gimbal's, outside the zones | 70% of the capacity that it finds |

- **The fixed rates** are 70% of 0.3.0's capacity with its own client, and every version and peer gets them. Capacity is the highest rate with p99 within 3 ms and at most 0.1% of auctions late.
  Each is the median of three searches by `--rate 0 --kinds gimbal --no-causes --events steady`, on 32 virtual CPUs of an AMD EPYC. On other processors, search again with 0.3.0.
- **Clients in zones.** Gimbal's read from their zone's copies. Plain ones use their zone's gateways, which run on the servers' CPUs, and [act as bidders](an-honest-benchmark.md#what-gimbal-bench-sends-and-checks).
  A zone's clients are lost with it, and the others take their traffic at once, so two zones carry the whole rate. New clients take it back 60% into the zone's return.

| event | what happens |
|---|---|
| `steady` | nothing: the control |
| `viral`, `regions` | one new key takes 9% of the requests; a sixteenth of the slots takes 23% more, and then another |
| `move`, `drain` | 3% of the records go to an empty server; that server is drained |
| `reload` | an unthrottled job writes through 16 pipelines of 1,000 |
| `restart` | three servers in turn get `SIGTERM` and start again |
| `crashes` | the source and the target of a move are killed, and later start again |
| `packet-loss` | 3% of the packets to and from one zone are lost |
| `zone-loss`, `zone-return` | that zone goes silent, and comes back with its disks. `bad-day` has two thirds of its rate meanwhile |

It prints a line for each event, and draws `day.svg`. `outage` is the longest that some slots served no read, or no write.
`busiest` is the share of a CPU that the busiest server's shard and gateway used, and `lag` the p99 of how late the generator sent.
`stolen` is the CPU time that the host of a virtual machine took: over 1% in any event voids the day. `failed` includes the keys that a gateway gave up at their deadline.
`down` counts the servers that were declared down, and `settled` is when the last tablet stopped moving. Afterwards each generator
reads back what it wrote, every record is read, and `gimbal check` judges its own history of the day. If any of these fails, so does the command.

It then ranks the events and causes by their share of each kind's late auctions. An auction is charged to the first of these that fits the read that held it up.
The evidence is `gimbal bench --late` and the threads' scheduler accounts, sampled every 4 ms; so trust the large shares, and no single auction.

| cause | what was seen during the wait |
|---|---|
| `generator` | the generator was late or stalled for 40% of it. Loading a client's map counts here |
| `lost packets` | the way to the first server that was asked was losing packets |
| `server down` | that server had died, or its zone was lost |
| `server stolen`, `server awaited a CPU` | the host, or another thread, had its CPU for 40% of it |
| `server busy` | its shard had under a tenth of the time to spare |
| `server stalled` | its shard did not run for 40% of it, and at least 6 ms |
| `gateway ...` | the same of a plain client's gateway, which is looked at first; or it was `silent`, or `hung up`. The server is the one that its error names |
| `silent`, `redirected`, `retried` | another server answered in the end: after silence, `MOVED`, or an error |
| `a peer ...` | none of these, but some other server was short of CPU. Among 60 that can be chance |
| `held` | none of these: the server kept the read, as for a commit or a handover |

## The day on many machines

Run the same command on every machine, with its index, by whatever tool reaches them. No machine sends another a command: each
acts by the clock, so clocks must agree within about 50 ms. They need Python 3.10, `build/gimbal`, `etcd`, `iperf3`, and the right
to run `nft`. The servers have no credentials, so use a private network.

```sh
export PYTHONPATH=tests   # --hosts: the control machine, the clients, the servers, and a spare
day="python3 -m benchmarks.bad_day --hosts c,b1,b2,s1,s2,s3,s4,s5,s6,x --clients 2 --records 200M --memory 50G"
$day start --index $I     # then stream and load, each when the last has ended everywhere
$day play --index $I --rate 200K --at $UNIX_TIME --unit 30 --events steady,move,drain --move-mb 20000
$day verify --index $I    # then stop
$day report               # on one machine, with all their --results copied under its own
```

`play` can be repeated, with another `--rate` to find the capacity. `--system floor` starts servers with no store on other
ports of the same machines, which shows what the machines cost by themselves.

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

These three runs were made with `--unit 6`, so 168 s. No older code was run beside them. The first column is the first day's,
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

Every event of those three runs:

| % of auctions over 10 ms: stock; Gimbal's client. The goal is 0.1 | quiet host | busy host | very busy host |
|---|---|---|---|
| *keys a second* | 129,000 | 40,000 | 76,000 |
| *the CPUs' wait for the host, s, summed over a run of about 270 s* | 1.6 | 90 | 794 |
| steady | 0.19; 0 | 0.02; 0 | 4.0; 2.0 |
| a viral key | 0.11; 0 | 0.09; 0 | 20; 16 |
| regions wake | 3.3; 2.1 | 0.56; 0.21 | 38; 33 |
| a move of 42 MB | 0; 0 | 0.04; 0 | 3.8; 1.7 |
| a drain | 2.3; 1.1 | 0.53; 0.15 | 12; 8.6 |
| a bulk reload, not marked as batch | 13; 11 | 12; 9.1 | 70; 67 |
| three restarts | 0.35; 0.18 | 0; 0 | 19; 14 |
| two crashes in mid-move | 0.66; 0.03 | 1.7; 0.01 | 14; 10 |
| 3% of one zone's packets are lost | 38; 0.31 | 32; 0.25 | 32; 0.26 |
| a zone is lost | 15; 4.2 | 16; 2.4 | 17; 5.5 |
| it returns | 9.5; 7.9 | 1.2; 0.73 | 26; 23 |
| **the day** | **6.5; 2.1** | **5.0; 1.0** | **23; 17** |
| *the longest outage for either client, s: restarts; crashes; the zone* | 0.04; 0.04; 2.2 | 0.01; 0.02; 4.1 | 0.10; 0.18; 3.6 |

## Two days at fixed rates

The day above was no ruler. The same logic read 1.7% and 13% for Gimbal's client, since each run chose its own rate, the host took what it liked, and sixty servers on shared CPUs
mostly measure the scheduler. It had no gateways, its clients stood outside the zones, and it did not say why an auction was late.

| question | chosen | rejected |
|---|---|---|
| whose CPUs | 18 servers with one each; 60 on the same 18, each CPU within one zone | Round robin over 19: a lost zone would lend its time to the others. |
| the three kinds of client | in one run, a third each, with a generator for each kind and zone | A run for each: three times as long, and on differently busy hosts. The price is that each kind pays for the others' load. |
| the rate without a zone | all of it, since the other bidders take the traffic | Two thirds, as in the first day. |
| lost bidders | stopped, and resumed at the end to read back their writes; new processes take their place | Killing them loses the check of their writes. Idling them brings back stale connections, which restarted bidders do not have. |
| dropping packets | one rule in the router | `nft` on each machine would run on the servers' own CPUs, and lose the zone bit by bit. |
| a plain client's deadline | 10 ms, so that late means the same for all | The example bidders' 8 ms. |
| the causes | what the client saw, and the threads' scheduler accounts every 4 ms | A trace inside the shard is finer, but costs it time, and cannot see a peer or an old release. |

The plain client first sent its writes on its auctions' connection. A write that waited for a failover then held up the auctions, and made it leave a sound gateway. It now has two.
An auction and its five writes cost the generator about 180 µs on a crowded machine, half of it in the kernel, and no function of its own had over 3.2%.

### The rates

0.3.0 (aa31933d) with its own generator and client, in zones: `--rate 0 --kinds gimbal --no-causes --events steady --unit 2`. Three searches each, in turn, with at most 0.15% stolen.

| servers | capacities, keys a second | 70% of the median | at that rate: the busiest server; the generator's lag, p99 |
|---|---|---|---|
| 18 | 620,000 three times; 686,000 failed by its p99 of 3.0 to 4.7 ms | **434,000** | 86 to 89% of its CPU; 0.6 ms |
| 60 | 225,000; 290,000; 225,000 | **158,000** | 30%; 0.9 ms |

A shard's batches grow with its load, so "busy" is far from linear: the busiest of 18 used a third of its CPU at 100,000.

### The days

One run each, in the order of the columns 1, 3, 2, 4, on 32 cores. The host was busy at first and then fell quiet, which favours 0.3.0. **Only 0.3.0's day among 60 is not void.**
0.3.0 has no gateways, so a second third of its traffic came from its own client, which is cheaper for the servers. Redis 8.8 has not played these days.
Figures are % late for stock; plain; Gimbal's clients, and in brackets the % stolen. Events that are not void are bold.

| | 18 servers: a75329f0 | 18: 0.3.0 | 60: a75329f0 | 60: 0.3.0 |
|---|---|---|---|---|
| steady | 69; 39; 37 (8.3) | 4.0; -; 0.34 (1.4) | 3.3; 1.3; 0.34 (1.2) | **0; -; 0** (0.0) |
| viral | 32; 12; 10 (4.1) | 2.8; -; 0.10 (1.7) | **1.1; 0.18; 0.01** (0.5) | **0.02; -; 0** (0.0) |
| regions | 66; 42; 42 (7.3) | 2.0; -; 0.40 (1.3) | 11; 4.8; 3.2 (1.3) | **0.66; -; 0.04** (0.0) |
| move | 71; 50; 51 (10) | **0.36; -; 0.04** (0.96) | 13; 5.3; 3.5 (1.8) | **0; -; 0** (0.0) |
| drain | 21; 14; 14 (3.0) | 2.1; -; 0.13 (1.4) | 32; 14; 8.6 (2.8) | **0.06; -; 0.02** (0.0) |
| reload | **9.9; 9.1; 2.2** (0.8) | 5.2; -; 0.77 (1.4) | 79; 68; 67 (7.3) | **20; -; 14** (0.0) |
| restart | 8.9; 4.1; 1.6 (1.6) | **0.02; -; 0** (0.0) | **2.7; 1.3; 0.52** (0.7) | **0.12; -; 0.02** (0.0) |
| crashes | 14; 8.5; 3.9 (1.9) | **0.62; -; 0.12** (0.0) | 17; 8.7; 5.8 (1.2) | **0.97; -; 0.04** (0.0) |
| packet loss | 73; 17; 14 (1.2) | **74; -; 20** (0) | 65; 21; 15 (3.1) | **49; -; 0.62** (0.1) |
| zone loss | **47; 34; 14** (0.3) | **9.7; -; 1.4** (0.0) | 66; 51; 46 (1.3) | **31; -; 14** (0) |
| zone return | 52; 42; 33 (3.2) | **0; -; 0** (0) | 64; 52; 48 (3.5) | **9.3; -; 5.3** (0.0) |
| the day | 38; 23; 18 (3.4) | 7.1; -; 1.6 (0.6) | 29; 19; 17 (2.0) | **8.9; -; 2.9** (0.0) |
| the generator's lag, p99, ms: the day; the zone's loss | 17; 159 | 1.4; 17 | 3; 7.5 | 1.1; 1.0 |
| MB/s: the move; the drain | 47; 32 | 57; 62 | 7; 11 | 31; 36 |
| events that ended unsettled | 8 | 4 | 9 | 5 |

In all four no answer was wrong, all 6.4 M records were right, and `gimbal check` passed. Each took 151 to 160 s.

### The causes at a75329f0

In % of each kind's late auctions: stock; plain; Gimbal's. Causes under 3% of their event are left out. "Busy" and "awaited" include peers.

| cause | 18 servers | 60 servers | mostly in |
|---|---|---|---|
| the gateway awaited its CPU | -; 44; - | -; 50; - | the zone's loss, its return, and among 60 the reload |
| the shard awaited its CPU | 13; 8; 18 | 58; 14; 59 | the same |
| the shard was busy | 15; 2; 11 | | lost packets, the zone's return and loss, the regions |
| lost packets, or a silent server | 4; 0; 1 | 5; 0; 0.4 | |
| the server was down | 4; 0; 0 | 5; 0; 0 | the first 2 s without the zone |
| *the host took the CPU* | 45; 37; 51 | 23; 28; 31 | |
| *the generator*, which the host robbed too | 17; 7; 17 | 10; 3; 7 | |

These runs looked at a server's CPU before its network, so some of "busy" under lost packets was probably the packets. The order is now the other way.

**What to do next, in this order:**

1. Play both days again on a quiet host, and once with `--kinds stock,gimbal,gimbal`. Wherever both versions have an event that is not void, a75329f0 is worse, by five times or more.
   Nothing here says how much of that is the gateways' load, the remaining stolen time, or a regression.
2. **CPU time while a zone is away and while it returns.** These two events have 33% of the plain clients' late auctions among 18, and 53% among 60. The middle one of those that awaited a CPU comes 2 to 6 s after the loss, so it is not the failover.
   Two zones then carry 105% of their share of 0.3.0's capacity, and the repair besides. The repair and the balancer must yield, and requests must cost less.
3. **The gateway and its shard on one CPU.** The gateway's wait for it is the plain clients' first cause in every event that is not void.
4. **The reload among 60:** a quarter of the late auctions. 0.3.0 had 14% late there on a quiet host.
5. **The balancer does not rest:** tablets were still moving 6 s into `steady`.
6. **Lost packets for Gimbal's client among 18:** 20% for 0.3.0 on a quiet host, against 0.62% among 60. The cause is not known.

A failover's first second, which was the largest remainder at 100,000 keys a second, is hidden behind these.

**The ruler's own weak points.** Some generators fall behind without the zone, at 72,000 keys a second each; the late auctions charged to that were nearly all stock clients'.
With the busiest server at 86 to 98% of its CPU, events with 3 to 10% stolen had 10 to 51% late for Gimbal's client, so a void day among 18 says very little.

## A regression, the gateways, or the host?

Five days at ebe8ea70, **one run each**, in the order of the columns, on one machine of 32 cores. The host was busy until the middle of the fourth, so **all four of Gimbal's days are void**, and Redis had the only quiet one.
"No gateway traffic" is `--kinds stock,gimbal,gimbal`. 0.3.0 ran the same way, with its own generator and without the sampling for causes.
Figures are % late for stock; plain; Gimbal's clients, and in brackets the % stolen. Events that are not void are bold.

| | 18 servers | 18, no gateway traffic | 18: 0.3.0 | 60 servers | 18: Redis 8.8, stock |
|---|---|---|---|---|---|
| steady | 31; 19; 15 (4.4) | 9.9; -; 1.7 (2.9) | **3.0; -; 0.33** (0.75) | 68; 51; 40 (4.7) | **1.4** (0.0) |
| viral | 27; 15; 9.0 (3.1) | 9.2; -; 1.5 (2.6) | 3.8; -; 0.17 (2.0) | 60; 42; 32 (4.3) | **0.93** (0.0) |
| regions | 35; 20; 12 (3.1) | **0.99; -; 0.28** (0.81) | 3.7; -; 0.71 (2.1) | 68; 55; 44 (3.9) | **0** (0) |
| move | 16; 7.2; 4.1 (2.3) | **0.02; -; 0** (0.03) | 1.9; -; 0.22 (1.6) | 53; 41; 30 (4.8) | **13** (0.0) |
| drain | 29; 14; 9.5 (2.9) | 9.0; -; 1.8 (1.7) | 3.6; -; 0.32 (2.2) | 30; 19; 13 (1.2) | **0.86** (0) |
| reload | 33; 24; 12 (1.9) | 18; -; 4.9 (3.0) | 31; -; 11 (4.5) | 78; 72; 58 (1.5) | **33** (0.1) |
| restart | 22; 15; 8.9 (1.9) | 9.2; -; 1.7 (2.4) | 25; -; 8.3 (4.8) | 37; 21; 14 (1.2) | **15** (0.0) |
| crashes | **4.7; 3.6; 1.7** (0.37) | 9.8; -; 1.8 (2.7) | 88; -; 68 (16) | **16; 8.3; 4.1** (0.15) | 13, not played (0.0) |
| packet loss | 77; 31; 25 (2.3) | 73; -; 15 (2.1) | 93; -; 67 (11) | **50; 0.56; 0.28** (0.0) | **11** (0) |
| zone loss | 81; 59; 36 (2.0) | 31; -; 10 (2.4) | 65; -; 16 (4.3) | **73; 56; 53** (0) | **100** (0) |
| zone return | 36; 28; 14 (2.4) | 14; -; 3.5 (2.9) | 16; -; 8.2 (2.6) | **15; 7.7; 3.7** (0.0) | **73** (0.0) |
| the day | 34; 21; 13 (2.3) | 15; -; 3.6 (2.2) | 31; -; 16 (4.9) | 47; 32; 25 (1.7) | **25** (0.0) |
| the generator's lag, p99, ms: the day; the zone's loss | 22; 486 | 14; 199 | 121; 598 | 2.5; 0.8 | 9,011; 10,088 |
| MB/s: the move; the drain | 34; 35 | 72; 115 | 85; 50 | 29; 15 | 19; 36 |
| the reload's writes a second | 195,000 | 238,000 | 242,000 | 151,000 | 362,000 |
| events that ended unsettled | 5 | 8 | 4 | 7 | 3 |

In all five no answer was wrong and all 6.4 M records were right. `gimbal check` passed Gimbal's four; in Redis's it found only 7,598 replies that Gimbal does not document.
Redis's day is no fair comparison: its third restarted server was not ready in time, so the crashes were left out, and without the zone the generator fell 10 s behind.

The causes, summed as above, in % of each kind's late auctions:

| cause | 18 servers | 18, no gateway traffic | 60 servers | Redis |
|---|---|---|---|---|
| the gateway awaited its CPU | -; 53; - | | -; 44; - | |
| the shard awaited its CPU | 19; 10; 30 | 0.1; -; 0 | 66; 29; 70 | 33 |
| the shard was busy | 19; 4; 18 | 18; -; 20 | | 1 |
| lost packets, or a silent server | 7; 0; 2 | 17; -; 8 | 6; 0; 0 | 3 |
| the server was down | 4; 0; 0 | 9; -; 0 | 4; 0; 0 | |
| *the host took the CPU* | 32; 26; 36 | 33; -; 25 | 18; 23; 24 | |
| *the generator* | 15; 3; 11 | 21; -; 44 | 4; 3; 4 | 62 |

The zone's loss has the most late auctions in both days with gateways: 24 to 28% among 18, and 16 to 21% among 60. Without them it shares the lead with lost packets, where the shards were busy.

- **The gateways' load is a large part.** The first two days lost about the same to the host. With gateways, 13% of the auctions of Gimbal's client were late, and without them 3.6%; for stock clients, 34% and 15%.
  Without them the shards' wait for a CPU vanishes from the causes.
- **So is the host.** The same 0.3.0 on the same day read 7.1; 1.6 with 0.6% stolen, and 31; 16 with 4.9%.
- **A regression is neither shown nor ruled out.** Without gateways, no event is valid for both versions. Against one: the two valid events, the regions and the move, were no worse than in either of 0.3.0's days among 18.
  For one: the drain read 9.0; 1.8 against 3.6; 0.32, with less stolen, though it moved twice as fast.
- **Among 60 the host is not the whole cause.** On a quiet host, Gimbal's client had 53% late without the zone and 4.1% in the crashes, where 0.3.0's earlier day had 14% and 0.04%. Lost packets and the zone's return were a little better than 0.3.0's.
  Nearly all of those late auctions awaited a CPU. That day has not been played without gateway traffic, which is the next run to make.

## Days that count

**The ruler had a fault.** Its idle-class spinners were said to yield to any thread. But the kernel picks such a thread now and then while others are ready, and nothing preempts it before the next tick, 4 ms later.
They now offer the CPU back every few tens of microseconds. In one run each among 60, `steady` went from 6.5; 1.3; 0.37 to 0.66; 0.32; 0.04, and the zone's loss hardly changed. All figures above have the old spinners, and so have the searches for the rates, which stay.
So do the "before" columns below, whose difference from "after" is therefore not all the product's.

**The regression.** At 6bb6123d with `--kinds stock,gimbal,gimbal` and nothing stolen, the lost zone among 60 still made 52% late for Gimbal's client, against 0.3.0's 14%. So the gateways are not the cause. The CPUs went from 71 to 85% busy to 99% when the copying began.

Before is 6bb6123d, under a profiler at 97 Hz. After is f3841c7f, with [quick resends](lost-packets.md), [time slices and resting pipelines](sharing-a-cpu.md), the gateway in the shard's thread, a repair that yields and a balancer that rests.
Its four days ran in the order 18, 60, 18, 60, on one machine. The goal asks for three of each. Figures are % late for stock; plain; Gimbal's clients.

| | 18, before | 18, first (**void**) | 18, second | 60, before | 60, first | 60, second |
|---|---|---|---|---|---|---|
| steady | 0.55; 0.13; 0 | 85; 59; 56 | 0.49; 0.05; 0 | 5.0; 1.3; 0.31 | 1.8; 0.37; 0.04 | 3.3; 0.21; 0 |
| viral | 0.96; 0.52; 0.26 | 74; 43; 45 | 0; 0; 0 | 6.5; 1.9; 0.71 | 0.18; 0.37; 0.01 | 1.2; 0.21; 0.03 |
| regions | 2.3; 1.4; 0.54 | 38; 10; 8.7 | 0.04; 0.02; 0 | 24; 10; 5.6 | 8.7; 4.8; 1.3 | 6.3; 0.79; 0.21 |
| move | 1.6; 1.2; 0.15 | 68; 43; 44 | 1.4; 0.05; 0 | 4.7; 3.2; 2.0 | 10; 1.3; 0.37 | 5.4; 0.84; 0.07 |
| drain | 3.7; 1.7; 0.38 | 7.4; 2.3; 1.5 | 0; 0.02; 0 | 15; 2.7; 1.1 | 4.8; 2.8; 0.63 | 5.2; 1.2; 0.04 |
| reload | 15; 11; 4.3 | 0.94; 0.16; 0.01 | 0.24; 0.08; 0 | 56; 50; 31 | 27; 39; 8.9 | 13; 17; 3.6 |
| restart | 1.2; 1.2; 0.45 | 12; 4.5; 3.7 | 0.05; 0.04; 0 | 19; 7.4; 3.9 | 2.5; 1.9; 0.35 | 2.0; 1.5; 0.29 |
| crashes | 3.2; 2.9; 0.54 | 13; 3.1; 1.9 | 0.33; 0.07; 0.04 | 13; 4.8; 2.5 | 1.8; 0.79; 0.02 | 6.1; 1.1; 0.29 |
| packet loss | 72; 14; 13 | 42; 5.5; 4.7 | 26; 0.05; 0.004 | 48; 0.65; 0.29 | 34; 6.7; 2.0 | 35; 1.2; 0.24 |
| zone loss | 32; 30; 12 | 28; 5.3; 2.1 | 17; 1.4; 1.1 | 86; 73; 71 | 68; 71; 48 | 63; 70; 42 |
| zone return | 10; 10; 3.1 | 6.5; 3.7; 2.1 | 0.02; 0.02; 0.02 | 23; 15; 8.8 | 24; 31; 21 | 9.9; 15; 7.8 |
| **the day** | 11; 6.6; 2.9 | 29; 13; 12 | **3.6; 0.18; 0.12** | 27; 16; 12 | **16; 15; 7.9** | **13; 10; 5.3** |
| stolen, %: the day; the worst event | 0.09; 0.24 | 3.7; 13 | 0.07; 0.27 | 0.03; 0.09 | 0.32; 0.64 | 0.02; 0.08 |
| MB/s: the move; the drain | 33; 48 | 20; 39 | 33; 40 | 37; 35 | 14; 18 | 13; 21 |
| the reload's writes a second | 186,000 | 291,000 | 333,000 | 196,000 | 193,000 | 217,000 |

In all six no answer was wrong, all 6.4 M records were right, and `gimbal check` passed. **Worse among 60:** moves go at under half their speed, and lost packets and the zone's return are no better for plain clients, or worse. No repair of the zone ended within its 12 s.

### What stands in the way

1. **Among 18, the failover itself.** The lost zone has 80% of the plain clients' late auctions and 95% of Gimbal's. In shorter runs of that event none was late in the 0.6 s of silence, and nearly all were from 0.6 to 0.75 s, when the verdicts come.
   By then every tablet has 0.6 s of writes waiting, about 30,000 in all. They are handed over, committed, answered or sent again at once, on CPUs that were 87 to 90% busy. That is 0.11 to 0.13% of the day by itself.
   Spreading that work out, and a sooner verdict, [were tried later](the-burst-after-a-lost-zone.md).
   The generators of Gimbal's client stall then too, each with 44 clients' writes, and are often named as the cause. But as many plain auctions are late, whose generators do not stall.
2. **Among 60, the repair fills the CPUs.** They are 80 to 87% busy without the zone, and few auctions are late from 1.6 to 3.2 s. The copying takes them to 95% and more. With [an eighth of its least share](sharing-a-cpu.md#the-options) the event read 25; 5.1 for plain and Gimbal's clients, but that is no cure.
3. **Among 60, the packets.** In `steady` the CPUs are 62% busy, two thirds of that in the kernel. The servers send each other 94,000 packets a second for 17,500 writes: 67,000 entries and acknowledgements, 15,000 pings and pongs, and 10,000 about commit points.
   A ping could ride on the other side's pong. A link has too few writes for them to share packets.

Reads do spread over the surviving copies: without the zone, among 18, the busiest CPU was 97 to 99% busy and the mean 91 to 95%.

## The days of 0.4.0

At 0b3f750f, in the order 18, 60, 18, 60, 18, 60, on one machine of 32 cores. None is void. Figures are % late for stock; plain; Gimbal's clients.

| | 18, first | 18, second | 18, third | 60, first | 60, second | 60, third |
|---|---|---|---|---|---|---|
| steady | 0.43; 0.14; 0 | 0.13; 0.02; 0.03 | 0.004; 0; 0 | 2.5; 0.50; 0.13 | 0.66; 0.12; 0 | 0.09; 0.01; 0 |
| viral | 0.72; 0.38; 0.36 | 0.02; 0.004; 0 | 0.02; 0.01; 0 | 4.5; 1.2; 0.28 | 0.99; 0.31; 0.03 | 2.2; 1.0; 0.12 |
| regions | 3.0; 1.2; 0.76 | 0; 0.003; 0 | 0.64; 0.27; 0.11 | 5.1; 2.5; 0.35 | 1.7; 0.89; 0.21 | 1.9; 2.2; 0.26 |
| move | 0.81; 0.08; 0.01 | 0; 0.004; 0 | 0; 0; 0 | 3.2; 0.37; 0.07 | 0.09; 0.28; 0.01 | 0.71; 0.33; 0.10 |
| drain | 0.02; 0.03; 0.004 | 0.01; 0.01; 0.004 | 0; 0; 0 | 2.2; 0.59; 0.06 | 3.6; 0.86; 0.06 | 2.4; 1.0; 0.17 |
| reload | 4.6; 1.2; 0.21 | 0.47; 0.25; 0.07 | 0.39; 0.36; 0.11 | 12; 29; 4.5 | 45; 26; 10 | 7.1; 25; 3.2 |
| restart | 1.2; 0.46; 0.10 | 0.03; 0.05; 0.003 | 0.17; 0.12; 0.01 | 3.0; 2.8; 0.73 | 2.4; 1.5; 0.39 | 2.8; 2.0; 0.86 |
| crashes | 3.2; 0.55; 0.05 | 0.56; 0.12; 0.05 | 0.59; 0.29; 0.04 | 1.6; 1.5; 1.0 | 2.6; 2.8; 1.0 | 2.2; 0.63; 0.15 |
| packet loss | 26; 0.08; 0.04 | 26; 0.004; 0 | 27; 0.46; 0.19 | 30; 0.89; 0.36 | 30; 1.3; 0.21 | 32; 1.1; 0.53 |
| zone loss | 22; 1.7; 1.4 | 17; 0.97; 1.1 | 17; 1.3; 1.2 | 49; 68; 34 | 65; 70; 51 | 57; 68; 39 |
| zone return | 0.45; 0.60; 0.30 | 1.4; 0.17; 0.10 | 0.16; 0.18; 0.06 | 6.5; 13; 5.1 | 11; 19; 11 | 8.8; 12; 6.5 |
| **the day** | **5.3; 0.62; 0.31** | **3.6; 0.16; 0.13** | **3.6; 0.28; 0.16** | **11; 11; 4.6** | **14; 12; 7.1** | **11; 11; 5.0** |
| stolen, %: the day; the worst event | 0.16; 0.38 | 0.02; 0.12 | 0.03; 0.09 | 0.03; 0.06 | 0.03; 0.05 | 0.03; 0.06 |

**Every goal is missed,** also that of 0.1% for stock clients in the events without faults. They are late less often than with Redis in all three days among 18, and in two among 60.

- **Among 18** the lost zone alone is 0.10 to 0.17% of the day for plain and Gimbal's clients. [Its burst](the-burst-after-a-lost-zone.md) is 50 ms of work for each survivor, on CPUs that have no time to spare, and spreading it out made things worse.
  The rest is mostly busy servers and gateways: the busiest is at 87 to 97% of its CPU in every event.
- **Among 60** the lost zone has 60 to 77% of those clients' late auctions, nearly all waiting for a CPU during [the repair](what-a-repair-costs.md). The reload and the zone's return come next.

### The other days

| the day, % late: stock; plain; Gimbal's | among 18 | among 60 |
|---|---|---|
| 0b3f750f, **void**, on two other machines; in brackets the % stolen | 50; 33; 32 (7.9), 15; 4.8; 3.4 (1.9), 8.1; 2.5; 1.9 (0.93), 38; 27; 27 (7.0) | 23; 23; 16 (1.9), 29; 30; 18 (2.2), 25; 26; 15 (1.3) |
| with [larger bursts of bulk data](what-a-repair-costs.md), **which are not in the program**; on a fourth machine, none void | 4.2; 0.43; 0.29, 3.3; 0.13; 0.10, 3.4; 0.11; 0.12 | 7.7; 7.5; 2.1, 4.5; 4.6; 0.79, 3.9; 2.5; 0.63 |
| those days' lost zone | 17; 1.3; 1.4, 17; 1.0; 0.93, 17; 0.94; 1.1 | 28; 39; 13, 12; 18; 2.7, 12; 13; 3.0 |

With the bursts the zone's repair among 60 ended after 10 to 11 s; without them it did not end within the 12. The two programs did not run in turn, and that machine read better in `steady` too.
In all nineteen days of Gimbal no answer was wrong, all 6.4 M records were right, and `gimbal check` passed.

Redis 8.8 played each day once on that fourth machine, with stock clients only. Neither is void. A void day among 18 read 36%.

| % late | steady | viral | regions | move | drain | reload | restart | crashes | packet loss | zone loss | zone return | the day |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 18 | 19 | 15 | 0.61 | 0.15 | 1.5 | 61 | 1.4 | not played | 11 | 100 | 100 | **25** |
| 60 | 0.03 | 0.05 | 0.07 | 2.0 | 2.9 | 38 | 0.60 | 34 | 26 | 36 | 14 | **13** |

Among 60, Redis is better than Gimbal's stock clients at rest, under hot keys, in restarts, under lost packets and without the zone. It loses the day in the crashes, whose failover takes it 4 s.
Among 18 its third restarted server was again not ready in time, and without the zone the generators fell 13 s behind. That day had 12,061 wrong answers, such as stale values, and `gimbal check` found 23 breaches of durability.
