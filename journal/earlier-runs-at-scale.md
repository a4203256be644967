# Earlier runs between machines, and at scale

These runs are of code before 0.1.0, and some of their commands have changed since. [The manual](../docs/benchmarks.md#at-full-size) has the current figures.

Unless it says otherwise, everything here ran once, on cloud virtual machines (AMD EPYC) with a tunnelled network, default flags, and one
coordinator with one etcd member. The tunnel runs on the machines' own cores, and costs more of them than Gimbal does. Processors differ by up
to a factor of two, other tenants took up to a third of some, and now and then a machine's links go silent for 0.25 to 1.1 s. So believe the
ratios more than the absolute figures, and watch the controls. Records are 22 + 200 bytes, with eight reads to a write. **No run had a wrong
answer.** [The journal](what-scale-broke.md) tells what went wrong. "The quiet machine" is the one of [the earlier benchmarks](earlier-benchmarks.md), with 32 cores and no tunnel.

| goal | result | |
|---|---|---|
| a day: the busiest server within 1.2x in 30 s, and the moves stop | 11.4 s; no step in the second half of any shift. Without the balancer, never | met |
| p99 within 1.5x of steady all day | 0.95x over the day, and 1.43x in its worst second. Two earlier days had 8 and 51 seconds over; without the balancer, 106 | met in the latest run, **one of three** |
| growing from 5 to 10 and back copies at most 1.2x the least | 0.99x to 1.13x | met |
| p99 within 1.5x meanwhile | growing 1.10x to 1.47x, and draining at most 1.39x, with a spare core or without | met, narrowly |
| an idle connection takes at most 32 KB | 4.5 KB | met |
| p99 with 4,000 connections within 1.5x of 100 | 0.94x to 1.15x between machines, on a noisy network; 2.0x to 2.7x on loopback, where the clients' timers run on the server's CPU | met between machines, **missed** on loopback |
| 50 M records and 225,000 requests a second within 1 ms and 3 ms | 0.09 and 0.32 ms on five shards, with the backups' work too | met |
| 60 servers saturate at 0.8x of 6, for each server | 0.49x and 0.55x with stock clients; 0.58x to 0.60x with Gimbal's, at over twenty times their rate | **missed** |
| a move, a drain and a double crash among 60 keep the promises | every answer and the 2 s; p99 0.7x in moves and 0.8x to 1.1x in drains, on servers of one core | answers and the 2 s met; p99 **only against a noisy steady one**. Drains ran to their end only among 60 on one machine (1.25x) and on seven machines (1.2x, 1.3x) |
| 1,000 servers form, serve and move; the coordinator under one core | 0.25 to 0.48 cores | met |
| a crash among them is recovered within 2 s | 0.5 s, killed or silent, one or two | met; but **29 answers took over 2 s** in that run, most likely in the checker itself |
| ten minutes with no false failover | none, in three runs | met |
| p99 in a move between machines within 1.5x, stock client | all requests 1.36x to 2.0x; the moving slots 1.44x to 2.8x | **missed** |
| at a third of a bare stream | as fast as one stream, or nearly | met |
| the same with the link capped in mid-move | 8.0 ms, where steady was 8 to 9 ms; at 0.4 of the capped link | met, in one run |
| a power cut ends as documented | | met |

```sh
gimbal coordinator --name c1 --host HOST --insecure --etcd http://HOST:2379
gimbal server --name s1 --host HOST --insecure --coordinators HOST:7400 --threads 2 --memory 6G --data-dir DIR
export GIMBAL_AT=HOST:7400
gimbal init --servers 4
```

## A day in ten minutes

Each minute another region rises, over 10 s, to half of all the auctions' keys. `./dev bench day --no-disk` on the quiet machine: five servers of two shards and a spare core, at
600,000 keys a second. Each ran once; the first three on the Intel machine.

| balancer | on (3ff2705) | off (c0373b1) | on, earlier (93d3df6) | on, earlier (dadd576) |
|---|---|---|---|---|
| until the busiest is within 1.2x, worst shift | 11.4 s | never | 13.7 s | 10.6 s |
| the busiest over the mean as a shift ends, worst | 1.06 | 3.0 | 1.07 | 1.06 |
| steps; in the second halves of shifts | 557; 0 | | 544; 0 | 682; 0 |
| p99, µs: steady / the day / its worst second | 491 / 465 / 702 | 454 / 818 / 12,996 | 466 / 407 / 50,930 | 298 / 369 / 69,530 |
| steady / the day, for writes; for whole auctions | 460 / 494; 597 / 564 | 433 / 1,130; 535 / 1,598 | 429 / 421; 553 / 520 | 276 / 454; 347 / 599 |
| the median second's p99, in first halves / second | 459 / 457 | 489 / 479 | 400 / 398 | 325 / 326 |
| seconds over 1.5x: in first halves / second | 0 / 0 | 54 / 52 | 5 / 3 | 34 / 17 |
| auctions over 10 ms | 0.00005% | 0.10% | 0.04% | 0.06% |

Without the balancer a server with three times its share keeps up in the median second, but has no margin: one second in six is slow, and whole auctions have three times their steady p99.

**The clean day is one run, and no change to the code accounts for it.** In the earlier ones, a few of the slow seconds were [the machine's, every two minutes](slow-processors.md). Their worst are not explained: a request took 113 ms
while nothing was moving, and another 126 ms while the balancer was taking steps. More than half of the steady p99 is the time that the generator takes to send an auction, which softens the ratios.

## Growing and draining back

`./dev bench grow --no-disk --steady 3` on the Intel machine (3ff2705): ten servers of one shard, 5 M records, and 200,000 uniform requests a second,
which keeps five shards about half busy. Five servers join and `gimbal rebalance` runs; then they are drained. Each cell has the rounds of one cluster in turn.

| | seconds | copied, over the least possible | p99 meanwhile, µs | steady | ratio |
|---|---|---|---|---|---|
| growing, with a spare core | 1.6, 1.6, 1.3 | 1.00, 1.07, 1.00 | 442, 320, 387 | 302, 290, 285 | 1.46, 1.10, 1.36 |
| draining | 2.9, 3.0, 3.0 | 1.07, 1.10, 1.10 | 248, 378, 290 | 257, 272, 236 | 0.96, 1.39, 1.23 |
| growing, with `--background-cpus 0` | 9.4, 6.4 | 0.99, 1.00 | 400, 302 | 344, 205 | 1.16, 1.47 |
| draining | 7.6, 8.1 | 1.10, 1.03 | 257, 268 | 247, 208 | 1.04, 1.29 |

Against the control that follows each, which is lower than the steady p99, growing reaches 1.66 and draining 1.60. On the AMD machine (b6cd9d1) growing gave 1.33 to 1.48, and draining at most 1.11. Growing used to be 6.0x;
[the journal](growing-and-draining.md) says why. Without a spare core a drain had 3.1x before [moves rested](resting-between-pulls.md). On ten separate machines (eaa78a5) the bytes were
1.05 and 1.13 times the least, and the network's own p99 of 30 ms hid everything else.

## 4,000 connections

`./dev bench connections --no-disk` on the quiet machine: three servers of one shard, with 100 and then 4,000 clients on each, at 40,000 requests a second for each shard.
Each cell is p99 in µs with few / many, as the median of two or three rounds. The floor has no store, and shows what the kernel and the generator add.

| | Gimbal | Gimbal, reads only | the floor, reads only |
|---|---|---|---|
| as it is (b6cd9d1) | 130 / 259: 2.0x | 72 / 287: 4.0x | 59 / 192: 3.3x |
| acknowledging at once (e7105df) | 185 / 214: 1.16x | 99 / 107: 1.08x | 82 / 92: 1.12x |
| the same, before that; the first cell's generator lagged | 165 / 713: 4.3x | 79 / 88: 1.10x | 63 / 74: 1.19x |

**On loopback the goal is missed, by the floor too.** A client that is idle for 40 ms acknowledges its last reply from a timer, and on loopback that timer runs on the *server's* CPU,
a hundred at each tick of the kernel ([how we know](many-connections.md)). Between machines it runs on the client's. The second and third rows set no such timers, at the price of more packets:

```sh
unshare -n sh -c 'ip link set lo up; for to in 127.0.0.1 127.0.0.0/8; do
  ip route change local $to dev lo table local proto kernel scope host src 127.0.0.1 quickack 1; done; ./dev bench connections --no-disk'
```

**Between machines it is met.** Six servers of one core, with 1,500 requests a second each, had 102 and then 4,002 connections, three times in turn (f05a13b). The ratios were 1.15, 0.94 and 0.95.
But that network's own p99 of 7 to 10 ms would hide what loopback shows. On one machine whose kernel is told to receive on the generator's CPUs, as a network card's would (`rps_cpus`), it was 1.1x, of
0.3 ms. We have no figure from real cards. The journal has two changes to the server that we tried and did not keep. An idle connection takes at most 4.5 KB.

## One server's share

`./dev bench share --no-disk`, at 485ec58, with values of 180 to 220 bytes: three servers of four shards and a spare core each, and 50 M records on each.
It ran on the quiet machine, and on another of 32 cores that other work shared (load average 21) but which spent less CPU on each request.

| | machine | p50 / p99 / p99.9, µs | p99 of writes | cores busy |
|---|---|---|---|---|
| one owns them all, at 225,000 a second | quiet | 223 / 2,097 / 3,171 | 2,479 | 3.7 on the owner, 0.7 on each backup |
| | shared | 49 / 449 / 2,075 | 1,287 | 2.7, and 0.5 |
| each owns a third, at 225,000 for each | quiet | 502 / 4,311 / 6,006 | 5,058 | 3.8 on each |
| | shared | 81 / 4,546 / 14,553 | 4,648 | 2.7 on each |

So four shards have little to spare, and with the backups' work as well, as in a real cluster, they miss the 3 ms. **Five are enough.** With `--threads 5 --generators 11` (ea6cb78, on the Intel machine):

| | p50 / p99 / p99.9, µs | p99 of writes | cores busy |
|---|---|---|---|
| one owns them all | 62 / 253 / 385 | 351 | 3.5 on the owner, 0.6 on each backup |
| each owns a third | 85 / 324 / 1,928 | 421 | 3.7 on each |

Six shards with disks gave 52 / 209 / 339 for the first row; the eight cores that this leaves the generator could not offer the second.

## 60 servers

One shard each on 60 machines of one core, without disks; 62 M records; the balancer off. The same machines also ran ten clusters of six,
so both sizes met the same processors. There were thirty generators on two cores each, three for each small cluster. All cases ran in turn, for 3 s each, on 96ddf8a but for some unrelated commits.

| thousands of requests a second for each server | in flight from a generator | ten clusters of 6 | one of 60 | ratio | median ms at 60 |
|---|---|---|---|---|---|
| stock clients, 32 connections to a server | 160 | 5.9, 6.4 | 2.9, 3.5\* | 0.49, 0.55 | 14 |
| Gimbal's client, before it gathered | 5,000 | 81, 81, 83 | 24, 19, 19 | 0.29, 0.24, 0.23 | 90 |
| | 30,000 | 108, 116, 116 | 58, 64, 59 | 0.54, 0.55, 0.51 | 170 |
| [Gimbal's client](fuller-packets.md) | 5,000 | 95, 104, 100 | 46, 46, 45 | 0.48, 0.44, 0.45 | 43 |
| | 30,000 | 127, 130, 130 | 73, 78\*, 76\* | **0.58, 0.60, 0.59** | 160 |
| | 100,000 | 125, 124 | 62, 60 | 0.50, 0.49 | 680 |

\* One to three generators started too late to take part. A third stock round was lost the same way. In the small clusters some requests failed: up to 4,227 in a run with the older client at 30,000, and 23,341 once at 100,000.

**The goal is missed.** A large cluster's clients talk to all of it, so each has fewer requests for any one server, and the servers handle about twice the segments for each request: 14 against 7 with stock
clients, and 0.66 against 0.36 with Gimbal's. The tunnel makes those dear, and batches only for each pair of machines. An earlier run (72b672a) had 0.46 with stock clients, but 0.94 when each generator talked to six of the sixty,
and 0.86 when the small clusters' generators talked to all the machines too. We have not run this on real network cards.

At 97,000 requests a second from stock clients, half of their saturation, the steady median was 1.7 ms and **p99 29 to 41 ms**; we believe that the slower machines were already at their limit. Ratios are as one generator saw them.

| | took | p99 over steady |
|---|---|---|
| two moves of 57 MB | 17 and 3.8 s | 0.68; 1.4 for the moving slots |
| a drain of 3.1 M records | not quite done in 90 s | 0.80 |
| another, overlapping the next row's | not done in 43 s | 1.07 |
| another, without [rests](resting-between-pulls.md) | not done in 19 s | 1.09 |
| at 54,000 a second, the first 13 s of two drains | | 0.57, 0.48: 7.7 and 5.7 ms |
| the same without rests, in turn with those | | 1.15, 0.53: 16.6 and 9.7 ms |
| two servers that shared tablets killed together | 0.5 s to serve; after 32 s, 11 of 22 tablets had three copies | no request failed |

`gimbal check --rate 2400 --available-within-ms 2000` ran through each of those, and found every promise kept in 824,000 operations.

**So noisy a steady p99 would hide much of a drain's cost.** Earlier machines had 6 to 8 ms, and there drains without rests took 14 s at 2.4x and 2.9x (e7105df), and the repair 19 s (eaa78a5). The clear evidence is from six
quiet servers of one core, where rests took a move's p99 from **4.6x to 10x down to 0.9x to 1.1x**, for about three times its length. The smallest pull was raised after this run, to shorten such drains, and
**has not run on sixty machines**. Nor has a move or a drain at half of what Gimbal's client can send.

**To their end**, at 3ff2705, with 1 M records owned by each server of one core, and stock clients. One setup has the number of servers, and the other the separate machines. `gimbal check` ran through every row and
found every promise kept, and no request of the generator's failed.

| | requests a second | took | p99, steady / meanwhile | ratio |
|---|---|---|---|---|
| **60 processes on 22 CPUs** (`./dev bench crowd --no-disk`): four moves | 229,000 | 0.4 to 0.5 s | 0.33 / 3.8 ms | **18**, 1.14, 1.20, 1.20; the moving slots **22**, 1.49, **1.94**, 1.41 |
| a drain | | 3.1 s | 0.28 / 0.35 ms | 1.25 |
| two killed that shared tablets | | 0.41 s to serve, and 0.6 s more to repair | 0.32 / 1.5 ms in the repair | 4.9 |
| **seven machines**: a drain at half of saturation | 26,000 | 94 s | 27 / 36 ms | 1.32 |
| a drain at a fifth | 10,000 | 51 s | 5.4 / 6.4 ms | 1.20; writes **1.53** |
| two killed that shared tablets | 26,000 | 0.68 s to serve, and 31 s to repair | 35 / 52 to 66 ms in the repair | 1.5 to 1.9 |

In the first move the generator itself sent 3.6 ms late at its p99; we do not know why. Its seven threads may also be what limited that saturation, and then the load is under half. Repairs do not rest.

**Congestion.** With every machine capped at 2 Mbit/s, 2% loss and a flood of writes for 25 s, no server was declared down and no tablet
repaired (485ec58). [Earlier builds did far worse](sitting-out-silences.md).

## 1,000 servers

1,000 processes of one shard on 25 machines of 4 cores, without disks, the balancer on. Eight generators each had 6.25 M keys of their own:

```sh
gimbal bench --servers HOST:7000 --range $N-16383,keys=6250000 --load --threads 2 --connections 2 --rate 25000 --duration 600
```

| | about fc6b340 | 485ec58 | f14b1a9 |
|---|---|---|---|
| ten minutes at 200,000 requests a second, over 50 M records | none failed | none failed | none failed |
| the generators' medians; their p99 | 2 to 8 ms; 10 to 25 ms | 7 to 15 ms; 34 to 59 ms | 10 to 29 ms; 44 to 155 ms |
| servers declared down, or links broken | none | none | none |
| the longest silence that the coordinator sat out | 1.1 s | 0.5 s | 0.8 s |
| the coordinator | 0.25 cores, 263 MB | 0.30 cores, 249 MB | 0.25 cores, 234 MB |
| a process killed: until all tablets serve; have three copies | 0.4 s; 0.9 s | 0.4 s; 2.9 s | 0.4 s; 1.3 s |
| a process stopped, so that it is only silent | 1.3 s; 2.1 s | 1.3 s; 2.7 s | 0.5 s; 0.6 s |
| two stopped together | | | 0.4 s; 1.1 s |
| two moves of 11 MB | 0.3 and 0.5 s | | |
| the balancer's steps and merges, loading included | 95 | 2,976 | 1 |
| the most peers that a server had, after the crashes | | | 11 |

A stock client that waits 2 s for a silent server sees 2.1 s or more. The second run's steps [chased the bulk load](balancing.md#bulk-loads). In the third the network had been steady for ten
minutes, so the crashes got no extra grace; it adds at most 0.4 s. A run between those two (a12a611) also failed no request, and its coordinator took 0.48 cores while it chased the load; we lost the second half of its log.

**`gimbal check` failed in the third run.** Through the crashes it found every answer right, in 82,000 operations, and no slot unavailable for over 0.96 s. But 29 answers took more than 2 s, and the
slowest 3.1 s. The three that it showed were writes, sent between the crashes, to slots that were neither moving nor under repair. Two generators had answers of over 2 s in the ten minutes
without any fault, which is **not explained**. It did not show among six servers that shared two cores with three busy loops: the slowest of 87,000 answers took 30 ms.

**Most likely the checker delayed those answers itself.** That run's history was not kept, so we rebuilt the setup (bcf6a0b) with packet captures at both ends. The checker asks for the map
40 times a second, and here a map is 400 KB: that took 87% of a core, and no answer took over 0.7 s. With half a core it failed as before, 30 times. Of those, 21 went to stopped
servers, which count unless `--outages` names them. The other nine had reached their servers at once, and waited behind a map that the checker was slow to read. No surviving server
took 1 s over any request. A mended recorder, on half a core, saw no answer over 0.36 s. [The journal](history-checker.md#a-recorder-that-timed-itself) has all five runs.

## Moves between machines

Four servers of two shards with disks, and one generator, on 8 cores each; the balancer off; dadd576. One `iperf3` stream gets 84 to 142 MB/s.
`gimbal bench floor` answers 41,000 reads a second with a median of 1.9 ms and a p99 of 6.4 ms. Saturation was 82,000 keys a second,
and half was offered. The range has 517 MB and half of its owner's requests.

```sh
gimbal bench --servers HOST:7000 --load --range 0-16383,keys=1000000,share=4 --range 0-511,keys=2300000,share=1 --value-size 180-220 \
  --moving 0-511 --zipf 0.99 --rate 41000 --cpus 4,5,6,7 --maps 32 --connections 256 --before 1.5 --after 0.3 --repeat 3 \
  --event 'gimbal move 0-511 --to s4 --json' --event 'gimbal move 0-511 --to s1 --json'
```

Each ratio is the pooled p99 in the moves over the steady one, with the control's in brackets.

| | moves | steady p99 | all | moving slots | writes | MB/s |
|---|---|---|---|---|---|---|
| Zipf 0.99 | 6 | 11 ms | 1.47 (0.99) | 2.05 (1.06) | 1.41 (1.02) | 141 |
| uniform; a stall of 266 ms spoiled the steady periods | 6 | 37 ms | 0.40 (0.44) | 0.44 (0.39) | 0.50 (0.70) | 131 |
| auctions of 40, uniform | 6 | 7 ms | 2.04 (1.00) | 2.75 (1.09) | 1.78 (0.94) | 152 |
| uniform, with the pacer mended as below | 4 | 12 ms | 1.36 (1.14) | 1.44 (1.01) | 1.15 (1.24) | 102 |
| auctions, likewise | 4 | 10 ms | 1.40 (0.86) | 1.86 (1.05) | 0.97 (0.80) | 150 |

**A capped link.** One move each, with uniform keys; about 1.3 s into it the target was capped to 14 MB/s each way. The first run showed
[a fault in the pacer](pacing.md#shards-that-taught-each-other), and the second is with that mended. A stall of 217 ms spoiled its steady period, so compare it with the others.

| p99 in ms: all / moving slots / writes | before | in the move | after, still capped | took |
|---|---|---|---|---|
| dadd576 | 8.6 / 10.5 / 12.0 | 31.0 / 35.3 / 35.0 | 7.8 / 8.3 / 12.0 | 37 s |
| mended | 17.9 / 11.7 / 24.6 | 8.0 / 9.5 / 9.9 | 9.0 / 6.8 / 14.8 | 78 s: 6.7 MB/s, and we estimate 5.5 once capped |

An earlier run had a quieter network, whose floor had a median of 0.8 ms and a p99 of 1.7. It had
55,000 keys a second, a stream of 201 MB/s, and older builds:

| | build | moves | steady p99 | all | moving slots | writes | MB/s |
|---|---|---|---|---|---|---|---|
| Zipf 0.99 | dca9a8d | 10 | 5.8 ms | 1.34 (1.03) | 1.64 (0.97) | 1.49 (1.14) | 188 |
| uniform | dca9a8d | 10 | 5.4 ms | 1.39 (0.95) | 1.81 (0.99) | 1.16 (0.84) | 215 |
| uniform, `--max-rate 70M` | dca9a8d | 4 | 5.2 ms | 1.23 | 1.59 | 1.21 | 64 |
| uniform, `--copy-first` | fadbeaa | 6 | 5.5 ms | 1.08 (1.19) | 1.10 (1.04) | 1.19 (2.10) | 158 |
| uniform, `--client gimbal` | fadbeaa | 6 | 6.2 ms | 1.13 (1.00) | 1.27 (1.01) | 1.23 (1.03) | 172 |
| Zipf, the target capped to 20 MB/s after 1 s | dca9a8d | 1 | 5.6 ms | 1.80 | 2.18 | 1.97 | 12 once capped |

At a third of the speed the moving slots are hardly better off, so what they pay for is mostly the second hop of a priority pull, and not the
bulk stream. **On a network whose round trip is most of a request's time, stock clients need the move to copy first,** which [it now chooses](../docs/operations.md#moves).
These are fewer and smaller moves, and fewer connections, than [`./dev bench move`](../docs/benchmarks.md#running-the-benchmarks) uses.

## A power cut

Six servers were taking about 8,000 writes a second from 64 clients that logged them, when they all lost power, and with it their
unsynced writes; the three coordinators and etcd followed at once. This was a build a little later than dca9a8d.
Started again, a read got `CLUSTERDOWN`, and `gimbal status` showed all 92 tablets unavailable and when each disk was last written.
`gimbal recover` took 1.5 s for 0.5 M records. Of 66,698 acknowledged writes **164 were lost, the oldest from 0.15 s before the
cut**, and every client's next version was higher than any that it had seen.

Four servers of two shards were also cut, at 15,000 writes a second. `gimbal recover` took 3.6 s for their 3.3 M records.

## A real power cut, before 0.1.0

Before 0.1.0, with direct I/O on ext4, four servers of two shards on separate cloud machines lost power together, and then the
coordinator and etcd. They held 1.1 to 1.2 M records; 32 clients logged about 6,000 writes a second, beside a load of 15,000 more.
The cluster was cut again after its recovery; there were no other runs. [An earlier build's run](earlier-runs-at-scale.md#a-power-cut) ended alike.

| | first cut | second cut |
|---|---|---|
| slots that answered `CLUSTERDOWN` to reads and writes, at every server | all | all |
| `gimbal recover`, once `gimbal status` had listed the disks with the time of the cut | 3.4 s | 3.1 s |
| logged writes lost, of those acknowledged | 517 of 85,992 | 167 of 128,393 |
| the oldest lost, before the last acknowledgement | **0.12 s** | **0.07 s** |
| wrong values or versions; writes lost from before a kept one of their slot | none | none |
| new writes, to every lost key and logged slot, with a version not above all logged in that slot | 0 of 16,891 | 0 of 16,527 |

These cuts drop unsynced writes in the page cache, but keep direct ones and tear no page. A drive that loses its own cache falls
back to the last sync, which these runs do not show.

## During the work on 0.4.0

### Three billion records

```sh
python3 -m benchmarks.fleet --index $I --hosts ... --clients 24 --records 3G --no-disk --memory 29G --move-mb 20000 \
  --rate 1.35M --rates 2.7M,5.4M,8.1M,10.8M,13.5M --p99-ms 1000 --restarts 2
```

Records of 222 bytes in three copies were on 90 servers of three shards, without disks. They ran on virtual machines of 8 cores and 32 GiB, of which 60 would not hold the data. 4,000 plain clients went through gateways, with Zipf 0.8.
The network is a tunnel on the machines' own cores, and one bare stream carried 181 MB/s. The hosts took 0.4 to 0.9 cores from the median server, and 3 to 5 from the worst. So this says nothing of the 10 ms.

It is one run. **No answer was wrong, every record was right at the end, and `gimbal check` passed.** The operations ran under 1.35 M keys a second.

| | took, s | the limit, s | the goal, s | failed requests |
|---|---|---|---|---|
| the load | 240 | 123 | 300 | none |
| a move of 20 GB | 144 | 111, by one stream | 290 | 350 |
| that server's drain | 28 | 9 | 140 | none |
| two crashes in one team | **95**; some tablets had one copy for 91 | 41 | 92 | none |
| a restart that copies the server's data away | 32 and 35 | | | none |

| keys a second | for | failed, with the balancer on; off | auctions' median and p99, with it on |
|---|---|---|---|
| 1.35 M | 31 s | 0.007% | 44 ms; 283 ms |
| 8.1 M | 6 s | none | 130 ms; 603 ms |
| 8.1 M | 60 s | 0.015%; 0.6% | 117 ms; 1.0 s |
| 10.8 M | 6 s | 16%; 0.002% | 698 ms; failed |
| 13.5 M | 6 s | 0.035%; 0.008% | 167 ms; 2.5 s |
| 27 M, of which 21 M were served | 45 s | 19%, and some for 9 s afterwards | 4.5 s; failed |

**Two more goals are missed.** Requests fail at 13.5 M, as at lower rates, while a server that has lost half of its CPU time is still a member.
And since some such server was always [limping](one-failure-detector.md#when-a-server-limps), some tablet lacked a complete copy in 203 of the 204 s of traffic before any fault, where the goal is a tenth.
[The journal](where-the-time-goes-at-full-size.md#on-the-way-to-040) has where the time went.

### Sixty servers, through gateways

```sh
python3 -m benchmarks.fleet --index $I --hosts ... --clients 18 --records 60M --no-disk --memory 4G \
  --stages start,load,climb --no-balancer --rates 10.8M,8.1M --step-seconds 60
```

Sixty servers of three shards, without disks, ran on virtual machines of 8 cores. 4,000 plain clients sent auctions of 40 keys with Zipf 0.8, and each auction's five writes as one pipeline.
The network is a tunnel on the machines' own cores, which carried at most about 130 MB/s from each, or 15 M keys a second. The hosts took 0.8 cores from the median server, and 3 to 4 from the worst; the processors differ too.
So these runs show what the cluster carries, and say nothing of the 10 ms. **The goal, 13.5 M keys a second with a p99 under 250 ms, is missed.**

| one minute, run once | failed | auctions: median; p99 | copied |
|---|---|---|---|
| **8.1 M keys a second**, with the balancer off | none | 92 ms; 251 ms | nothing |
| 10.8 M, with the balancer off | 1.2% | 142 ms; failed | 0.7 GB |
| 10.8 M | 1.7% | 209 ms; failed | 7.4 GB |
| 24.8 M | 39%, and some for 14 s afterwards | 6.4 s; failed | 4.8 GB |

No answer was wrong. [The journal](sixty-gateways.md#where-the-time-goes) has each step, and what binds.

### Copying among 21 servers

```sh
python3 -m benchmarks.fleet --index $I --hosts ... --clients 2 --stages start,streams,load,operate --no-disk --threads 2 \
  --operations catch-up move drain crashes --no-balancer \
  --records 182M --move-mb 20000 --kinds stock,gimbal --bidders 40 --rate 80K --memory 12G   # 28G on the spare
```

Each server held 6 GB, on a virtual machine of 4 cores; the move's target had 8. Their network is a tunnel that uses those cores, with a round trip of about 2 ms. One bare stream carried 169 MB/s for the median pair, and 41 to 351 among them.
A limit is the bytes over that stream for each server at the narrower end. This is one run; [the journal](a-pace-for-each-link.md#among-21-servers) has another, and 0.3.0's. No request failed and no answer was wrong.

| | took, s | the limit, s | fillers: half; 90%; the last, s | auctions' p99, ms; 31 at rest |
|---|---|---|---|---|
| a move of 23 GB | 57, or 409 MB/s | 46, by three bare streams into the target | one | 46 |
| that server's drain | 19 | 20 | 19; 19; 19 | 50 |
| a catch-up of 0.7 GB | 3.5 | 4.3 | one | |
| two crashes in one team, until two copies | 15.5 | 13.3 | | 56 |
| and until three, 15 GB in all | **32** | 13.3 | 6; 17; 32 | |

The hosts took up to 2.4 of a machine's cores, so this network cannot judge the bound of 1.5.
