# Earlier benchmarks

These runs are of 0.1.0 and the code before it, and some of their commands have changed since. [docs/benchmarks.md](../docs/benchmarks.md) has the current figures.
Every move here ran before [the ceiling on its pace](bugs/bug-p99-rises-in-a-move.md) that 0.1.0 had.

## Before the ceiling

These figures follow [earlier rules](an-honest-benchmark.md), but **they are a first look**: one run of three moves for each row, with no sham moves. The machine had 32 virtual AMD cores. Six servers had two pinned shards and a spare core each,
the load was half of saturation, and each move was 556 MB, with no flags. A bare TCP stream gave 1.7 to 2.1 GB/s. Ratios are of pooled p99s, for all requests, the moving slots, writes and whole auctions.

| case | client | keys | p99 over the reference | highest over the p99 before | worst 200 ms or second | MB/s |
|---|---|---|---|---|---|---|
| relief | stock | auctions | 1.04, 1.21, 1.00, 1.30 | 1.3 | **2.8** | **168** |
| relief | stock | uniform | 0.37, 0.42, 0.44 | 0.44 | 0.82 | **349** |
| loaded target | stock | auctions | 0.90, 0.89, 0.88, 1.13 | 1.6 | 1.7 | **141** |
| loaded target | stock | uniform | 0.66, 0.66, 0.72 | 2.3 | 1.4 | 231 |
| relief | Gimbal's | auctions | 0.83, 0.73, 0.81, 0.80 | 0.83 | **2.7** | **166** |
| relief | Gimbal's | uniform | **1.22**, 0.96, **1.36** | 1.4 | **3.3** | **259** |
| loaded target | Gimbal's | auctions | **1.28, 1.25, 1.28, 1.39** | 2.4 | 2.0 | **153** |
| loaded target | Gimbal's | uniform | **1.44, 1.33, 1.49** | 1.6 | **3.1** | **196** |

Figures in bold miss their goal: 1.5 for a stock client, 1.2 for Gimbal's, 2 for the worst stretch, and for speed a quarter of the stream in a relief and a tenth to a loaded target. Every pooled ratio is within 1.5, but 5 of the 24 single moves were not.
A ratio under 1 in a relief comes from the source losing load. At a loaded target it comes from the reference, which is the final layout's p99. The busiest slots' steady p99 was 1.7 to 7.6 ms before a relief, which mostly misses the goal of 3 ms.
Slightly earlier code had 2.2 times the reference during a repair, at 331 MB/s, which misses too. [The journal](one-flow-controller.md) has what was tried, and why moves are slow.

**Old and new in turn gave worse figures, and no clear gain.** These are three runs of each, of two moves a case, under auctions from a stock client with no flags. The host was taking CPU time in most of them, and there were no sham moves to show how much is noise.
Each figure is the highest of the four pooled ratios over the reference.

| case | the previous release: ratio | MB/s | the code of this section: ratio | MB/s |
|---|---|---|---|---|
| relief | 0.23 (overloaded before the move), 1.21, **1.65** | 132, 132, 97 | 1.49, **1.55, 1.78** | 178, 117, 116 |
| loaded target | **1.83, 2.75, 13** | 149, 190, 139 | **11, 2.67**, 1.42 | 170, 80, 129 |

In the runs with 13 and 11 the generator itself fell behind. So **the bound of 1.5 is not shown to hold under auctions**. An earlier attempt at this comparison was void, since the host took so much CPU that the old code's steady p99 was 60 to 300 ms.

## Earlier code

The rest of this page describes earlier code, under rules that were [too kind](an-honest-benchmark.md). None of those runs had a wrong answer or a failed request.

This table is mostly of 1103ac4, which has had every benchmark.

| goal | must reach | measured | |
|---|---|---|---|
| p99 in a move over steady, stock client: all / moving slots / writes | 1.5 | Zipf 0.92 / 1.03 / 0.79; uniform 1.04 / 1.23 / 0.98; auctions 1.26 / 1.41 / 1.11 | met in 20 moves each |
| the same with disks, on a machine with a higher saturation | 1.5 | moving slots 1.87, 2.78 and 2.40, in six moves each | **missed** |
| the same with `--copy-first` | 1.5 | at most 1.18 | met |
| the same with `--new-backups` | 1.5 | moving slots 2.7, 8.6 and 2.3 | **missed** |
| the same with Gimbal's client, and for its whole auctions | 1.2 | at most 0.82; 0.57 | met |
| the same for a stock client's whole auctions | 1.2 | 1.44 | **missed** |
| speed over one bare TCP stream | 1/3 | Zipf and uniform 0.39 to 0.57; auctions 0.17, and 0.10 with Gimbal's client | **missed** for auctions |
| the same with `--new-backups` | 1/6 | 0.30 and 0.29; auctions 0.155 | **missed** for auctions, narrowly |
| auctions over 10 ms in a move | 0.1% | none; 0.06% with `--new-backups`; **0.32%** in the heavier run with disks | met but for that run |
| longest stall of the moving slots, beyond the control's | 5 ms | none in five runs of six, but **7.1 ms** with uniform keys; up to 10.8 with `--new-backups` | **missed** in some runs |
| median and p99, steady and moving | 1 and 3 ms | at most 0.26 and 1.9 ms; **4.2 ms** for Zipf with `--new-backups` | met but for that run |
| steady p99 of reads over the floor's | 1.5 | [on an Intel machine](#saturation) 1.24, and 0.68 for auctions; on the AMD ones 1.5 to 2.8, and 0.9 | met on one kind of two |
| a 20 GB move | as above | 1,085 and 1,100 MB/s, 0.69 of a stream; pooled ratios of at most 0.95. On untouched memory 531 MB/s, and 1.42 in the worse move | speed met on touched memory; ratios under 1.5 in three runs, but **none had a clean control** |
| the same with both ends killed halfway | loses nothing | three copies of all 90 M records | met |
| ownership passes, from the command | 200 ms | 27 ms | met |
| the pause for 5 GB over that for 10 MB | 2 | 0.9 | met |
| outage after one crash; after two | 0.7 s; 2 s | 0.43 s; 0.49 s | met |
| p99 while re-replicating, at 1/6 of the stream | 1.5 | 1.08 at 0.59 of it | met |
| auctions late in the 5 s after a kill; a pause | 1% | 0.56%; 0.64% (Zipf, earlier: 10%; 8.8%) | met |
| saturation over Redis's: unpipelined; batches | 1.5; 3 | 1.55; 2.38 (without disks, as Redis is: 1.65; 2.61); batches 1.87 on a noisy AMD machine | **missed** for batches |
| with disks: throughput; p99 | 0.9; 1.2 | 0.93 to 1.10; 0.90 to 1.20 ([details](#disks)) | met |
| a restart's records a second a core | 3 M | 3.1 to 3.4 M as first written; 2.5 M after overwrites, and 1.1 M at worst | **missed** after overwrites |

[Another entry](earlier-runs-at-scale.md) has the figures between separate machines, and for 60 and 1,000 servers. [The manual](../docs/benchmarks.md#running-the-benchmarks) explains the tools.

**The machine** was an otherwise idle virtual one: 32 AMD EPYC cores, 125 GB, Linux 6.18, all traffic on loopback. Five servers each had two
pinned shards and a spare core, and the generator had up to 14 cores. Records are 22 + 200 bytes, with eight reads to a write. Every row is one
run, and where a case was run twice both are given. Noise is large: one `iperf3` stream gave 1.8 to 2.9 GB/s from run to run, and the same
move's ratio varies by a third or more. Watch the controls.

## Beside Redis

![p99 of the moving slots through a move, in Redis and in Gimbal](earlier-move.svg)

Debian's Redis 7.0.15 has three copies, on the shards' cores but with no spare one, and is resharded by `redis-cli` with 100 keys to a
`MIGRATE`. Each system gets Zipf keys from stock clients at half of its own saturation. Two moves each; the picture shows the first.
These runs are of 76ed89c, on an Intel machine that hands freed memory back to its host, which is what limits Gimbal's speed there.

| | MB | keys/s | MB/s | p99 of moving slots, steady / in move | ratio: all / moving slots / writes |
|---|---|---|---|---|---|
| Redis | 53 | 267,000 | 6.2 | 2,212 / 2,475 µs | 4.78 / 1.12 / 4.64 |
| Gimbal | 51 | 313,000 | 167 | 200 / 173 µs | 0.86 / 0.87 / 0.83 |
| Gimbal | 1,008 | 354,000 | 345 | 275 / 209 µs | 0.72 / 0.76 / 0.70 |

A slow first second spoils Redis's steady p99 for the moving slots, which is otherwise about 0.35 ms; an earlier run gave 8.2 there. Redis's move may be unfair to it,
since it pays for each of 819 slots however little they hold. With 300 MB, its two moves and their controls had not ended when the run was stopped at 170 s.
The control of Gimbal's large run had a stall of 42 ms.

```sh
small='--no-disk --moves 2 --steady 3 --bench-flags=--window=0.25'
./dev bench move $small --size 50M --background 50M --system redis --out build/redis
./dev bench move $small --size 50M --background 50M --out build/small
./dev bench move $small --size 1G --touch-memory 12G --out build/large
run=move/zipf-stock-default-50.json
python3 benchmarks/picture.py "Redis 7.0, 50 MB=build/redis/$run" "Gimbal, 50 MB=build/small/$run" \
  "Gimbal, 1 GB=build/large/$run" >docs/images/move.svg
```

## Moves

These runs, and those beside Redis above, were made with an earlier form of `./dev bench move`, whose flags differ from today's. It was too kind;
[the journal](an-honest-benchmark.md) says why, and has the same code's figures under [its rules](an-honest-benchmark.md).

`./dev bench move --no-disk --steady 1 --touch-memory 50G`, with each row's flags, at 1103ac4; those marked † are from shortly before, on another machine. A range of 1 GB, with half of its owner's requests, goes to a loaded
server that has no copy of it. There are 1,000 connections to each server, at half of saturation, and values of 180 to 220 bytes keep the cleaner running. A move lasts
until the source's memory is back, or for at most 5 s and 2 s a GB after the copy. Ratios are the pooled p99 over the steady one. They can be under 1, because shards that take part in a move
[do not sleep](staying-awake.md). Rows with fewer than 20 moves are only a hint.

| flags | moves | keys/s | steady p99, µs | all | moving slots | writes | moving slots: median move / worst / control | MB/s | of a stream | longest stall / control's, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| none: Zipf 0.99, stock client | 20 | 163,000 | 452 | 0.92 | 1.03 | 0.79 | 1.15 / 1.87 / 0.96 | 1,052 | 0.39 | 2.7 / 3.1 |
| `--workload uniform` | 20 | 171,000 | 331 | 1.04 | 1.23 | 0.98 | 1.09 / 1.57 / 0.97 | 1,064 | 0.40 | 8.5 / 1.4 |
| `--workload auction` | 20 | 556,000 | 624 | 1.26 | 1.41 | 1.11 | 1.30 / 1.86 / 0.95 | 463 | 0.17 | 2.7 / 4.3 |
| `--client gimbal` | 20 | 174,000 | 386 | 0.73 | 0.72 | 0.72 | 0.76 / 0.96 / 1.05 | 1,060 | 0.55 | 2.3 / 3.9 |
| the same, uniform | 20 | 198,000 | 360 | 0.81 | 0.76 | 0.77 | 0.87 / 1.57 / 0.93 | 1,105 | 0.57 | 2.8 / 4.7 |
| the same, auctions | 20 | 715,000 | 999 | 0.75 | 0.63 | 0.76 | 0.80 / 1.39 / 0.87 | 198 | 0.10 | 6.6 / 7.9 |
| `--mode new-backups` (six servers) | 20 | 289,000 | 884 | 4.71 | 2.72 | 3.68 | 4.26 / 39.9 / 1.91 | 540 | 0.30 | 22.5 / 18.3 |
| the same, uniform | 20 | 277,000 | 487 | 3.94 | 8.61 | 3.13 | 2.98 / 20.4 / 0.97 | 528 | 0.29 | 14.1 / 3.3 |
| the same, auctions | 20 | 749,000 | 886 | 1.63 | 2.32 | 1.53 | 1.81 / 7.40 / 1.05 | 284 | 0.155 | 17.9 / 9.1 |
| `--mode copy-first`† | 20 | 166,000 | 420 | 0.92 | 0.97 | 0.95 | 0.92 / 1.26 / 0.99 | 1,081 | 0.44 | 4.5 / 4.5 |
| the same, uniform† | 20 | 216,000 | 409 | 1.10 | 1.18 | 1.11 | 1.03 / 2.01 / 0.90 | 1,069 | 0.44 | 2.5 / 6.2 |
| the same, auctions† | 20 | 639,000 | 590 | 1.06 | 1.12 | 1.10 | 1.06 / 1.24 / 1.03 | 745 | 0.30 | 7.4 / 5.1 |
| with disks† | 6 | 184,000 | 334 | 1.30 | 1.87 | 1.27 | 1.26 / 4.93 / 0.99 | 1,131 | 0.56 | 3.4 / 1.8 |
| the same, uniform† | 6 | 236,000 | 492 | 2.11 | 2.78 | 1.85 | 2.68 / 3.49 / 1.50 | 661 | 0.33 | 4.4 / 3.3 |
| the same, auctions† | 6 | 741,000 | 647 | 2.02 | 2.40 | 1.69 | 2.22 / 11.1 / 1.09 | 231 | 0.12 | 16.1 / 5.7 |
| with disks, uniform, `--background-cpus 0`† | 4 | 188,000 | 362 | 1.48 | 1.67 | 1.34 | 2.00 / 2.26 / 1.15 | 242 | 0.10 | 8.4 / 3.8 |
| uniform, `--load 0.3`†* | 4 | 144,000 | 285 | 0.92 | 1.12 | 0.89 | 1.15 / 1.36 / 1.02 | 1,127 | 0.56 | 4.1 / 6.9 |
| uniform, `--load 0.8`†* | 4 | 383,000 | 9,790 | 1.28 | 1.24 | 1.25 | 1.60 / 1.70 / 0.91 | 340 | 0.17 | 22.7 / 17.6 |
| `--workload write-heavy`†* | 4 | 170,000 | 543 | 1.36 | 1.74 | 1.37 | 1.52 / 5.78 / 1.24 | 340 | 0.18 | 11.0 / 4.3 |
| `--workload shifting`†* | 4 | 163,000 | 327 | 0.86 | 0.95 | 0.82 | 1.08 / 1.12 / 0.90 | 1,185 | 0.61 | 1.5 / 2.4 |
| `--workload auction-zipf`†*, overloaded even when steady | 4 | 735,000 | 36,176 | 2.21 | 2.37 | 2.12 | 2.43 / 13.2 / 1.52 | 107 | 0.06 | 238 / 207 |
| `--size 20G`†* | 2 | 101,000 | 2,927 | 0.68 | 0.95 | 0.79 | 1.22 / 1.22 / 0.13 | 1,100 | 0.70 | 24.2 / 6.9 |
| the same, uniform†* | 2 | 168,000 | 1,096 | 0.79 | 0.91 | 0.80 | 0.92 / 0.92 / 1.75 | 1,085 | 0.69 | 5.8 / 8.1 |
| the same, with `--background-cpus 2 --steady 5`, on the Intel machine and untouched memory, at 76ed89c | 2 | 459,000 | 501 | 0.50 | 0.61 | 0.48 | 1.42 / 1.42 / **14.9** | 531 | 0.27 | 8.2 / 36.6 |

\* **The host was taking CPU time from the machine**, which raises the steady p99 and so flatters the ratios. Do not count these as met. Of an even number of moves, the
median is the worse of the middle two.

| whole auctions of 40 keys | p99, steady / in move | ratio | over 10 ms, in move / control |
|---|---|---|---|
| stock client | 0.74 / 1.07 ms | 1.44 | 0 / 0 |
| Gimbal's client | 1.68 / 0.96 ms | 0.57 | 0 / 0 |

- **The ratios are steep in the load**, and saturation varies by a third and more between machines and runs. What is left is [the work of priority pulls](the-cost-of-a-miss.md),
  on shards that half of saturation already keeps up to three quarters busy. What avoids the pulls, Gimbal's client and `--copy-first`, met the goals for p99 in every run.
- **`--new-backups` needs six servers, and there the saturation measured is higher**, so the target got two fifths more single requests than in the first rows. At equal load, four moves each, it gave 2.23 and
  the default mode 2.14. It also has single moves of 8 to 40 times, and the one such move that we have traced was [a slow processor](slow-processors.md), which hurts the default mode as much.
- **Many clients reloading their maps** made no spike in one run: with `--maps 1500 --connections 3000`, uniform keys at 250,000 a second and four moves of 400 MB (76ed89c, Intel), the moving slots
  had 1.06 and a longest stall of 1.8 ms. The rows above have 56 maps. A try with 2,000 failed before its first move: it needs 20,000 connections, which is all the descriptors that the generator had.
- **Speed is the target's idle time** over [33 ns a record](merging-without-reading.md). Auctions leave almost none, whatever the client.
- **Memory that a virtual machine has never used** limits a move to about 350 MB/s for each spare core, up to four. `--touch-memory` takes that away.

`./dev bench broken-move --no-disk` killed the source and the target halfway through a move of 20 GB, under 60,000 requests a second. At 76ed89c the outage was 401 ms, none of 2.5 M requests
failed, and 23 s later the three survivors held 270,270,270 records: three copies of each.

### On the latest code

`./dev bench move --steady 1 --touch-memory 50G`, on another AMD machine, with Linux 7.3. Each row is one run, with a stock client unless it says otherwise: 20 moves of 1 GB without disks, or 10 with.
The two commits differ only in what follows a fault, so their rows are repeats.

| | commit | keys/s | steady p99, µs | all | moving slots | writes | moving slots: median move / worst / control | whole auctions | MB/s | of a stream | longest stall / control's, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Zipf | 787afb7 | 244,000 | 248 | 0.81 | 0.92 | 0.82 | 0.94 / 1.91 / 1.04 |  | 730 | 0.14 | 4.1 / 5.3 |
| Zipf, Gimbal's client | 787afb7 | 244,000 | 309 | 0.52 | 0.48 | 0.43 | 0.53 / 0.74 / 1.02 |  | 696 | 0.13 | 4.1 / 26.6 |
| uniform | 787afb7 | 307,000 | 329 | 0.98 | 1.10 | 0.94 | 0.92 / 2.70 / 1.10 |  | 594 | 0.11 | 9.7 / 41.8 |
| uniform, Gimbal's client | 787afb7 | 307,000 | 584 | 0.38 | 0.36 | 0.40 | 0.57 / 1.42 / 0.67 |  | 605 | 0.12 | 9.6 / 4.4 |
| auctions | 787afb7 | 1,003,000 | 642 | 1.35 | **2.06** | 1.33 | 1.57 / 7.35 / 0.96 | **4.26** | 257 | 0.05 | 11.1 / 45.7 |
| auctions, Gimbal's client | 787afb7 | 1,003,000 | 603 | 0.94 | 0.96 | 0.97 | 0.94 / 2.30 / 1.06 | 1.00 | 228 | 0.04 | 14.5 / 7.9 |
| Zipf, `--new-backups` | 787afb7 | 345,000 | 630 | 0.56 | 0.57 | 0.61 | 0.80 / 4.26 / 0.62 |  | 498 | 0.11 | 4.7 / 9.4 |
| uniform, `--new-backups` | 787afb7 | 366,000 | 400 | 1.06 | 1.42 | 0.99 | 1.10 / 3.67 / 1.52 |  | 381 | 0.09 | 17.9 / 7.7 |
| auctions, `--new-backups` | 787afb7 | 857,000 | 833 | 0.83 | 0.93 | 0.83 | 0.97 / 1.44 / 0.95 | 0.77 | 319 | 0.07 | 7.0 / 6.8 |
| Zipf, with disks | 787afb7 | 215,000 | 310 | 0.73 | 0.90 | 0.71 | 0.80 / 6.00 / 1.17 |  | 786 | 0.22 | 11.3 / 8.4 |
| uniform, with disks | 787afb7 | 302,000 | 468 | 0.78 | 0.99 | 0.75 | 1.28 / 1.63 / 1.67 |  | 423 | 0.12 | 15.3 / 10.1 |
| auctions, with disks | 787afb7 | 694,000 | 968 | 0.58 | 0.67 | 0.46 | 0.91 / 1.09 / 0.90 | 0.57 | 363 | 0.10 | 6.3 / 7.5 |
| Zipf | 2598842 | 229,000 | 355 | 0.78 | 1.06 | 0.82 | 0.78 / 4.53 / 0.89 |  | 534 | 0.17 | 11.5 / 4.8 |
| Zipf, Gimbal's client | 2598842 | 229,000 | 293 | 0.54 | 0.50 | 0.44 | 0.59 / 4.85 / 0.91 |  | 449 | 0.14 | 17.1 / 5.5 |
| uniform | 2598842 | 271,000 | 367 | 0.69 | 0.81 | 0.70 | 0.85 / 4.92 / 0.98 |  | 426 | 0.13 | 8.8 / 5.7 |
| uniform, Gimbal's client | 2598842 | 271,000 | 381 | 0.53 | 0.52 | 0.52 | 0.56 / 1.24 / 1.10 |  | 404 | 0.13 | 6.7 / 44.2 |
| auctions | 2598842 | 713,000 | 633 | 0.82 | 0.93 | 0.75 | 0.92 / 1.45 / 1.13 | 0.59 | 370 | 0.12 | 4.7 / 62.7 |
| auctions, Gimbal's client | 2598842 | 713,000 | 738 | 0.66 | 0.66 | 0.52 | 0.78 / 1.66 / 0.89 | 0.57 | 257 | 0.08 | 11.4 / 14.7 |
| Zipf, `--new-backups` | 2598842 | 329,000 | 767 | 0.47 | 0.71 | 0.52 | 0.74 / 3.51 / 0.81 |  | 407 | 0.11 | 8.0 / 38.5 |
| uniform, `--new-backups` | 2598842 | 355,000 | 343 | 1.22 | **1.60** | 1.09 | 1.27 / 11.57 / 1.00 |  | 313 | 0.09 | 12.5 / 46.2 |
| auctions, `--new-backups` | 2598842 | 1,019,000 | 754 | 1.11 | 1.36 | 1.19 | 1.19 / 1.98 / 1.10 | **1.35** | 231 | 0.06 | 7.7 / 87.8 |
| Zipf, `--copy-first` | 2598842 | 232,000 | 282 | 0.68 | 0.70 | 0.69 | 0.74 / 2.19 / 0.94 |  | 541 | 0.19 | 5.9 / 4.9 |
| uniform, `--copy-first` | 2598842 | 311,000 | 365 | 0.71 | 0.85 | 0.83 | 0.96 / 1.63 / 1.14 |  | 500 | 0.17 | 6.2 / 9.2 |
| auctions, `--copy-first` | 2598842 | 976,000 | 580 | 0.98 | 1.06 | 1.05 | 1.02 / 3.93 / 1.01 | 1.19 | 360 | 0.12 | 18.9 / 10.1 |

- **The load decides it.** Saturation under auctions was measured at 1.4 to 2.0 M keys a second, so "half" varies by two fifths. At a million, in turn, with four moves of 400 MB a run, the moving slots had
  4.4, 4.2 and 9.9 at 2598842, and 2.1, 1.7 and 6.2 at 787afb7; up to 0.9% of auctions were late. We take the difference for noise. **At that load a stock client misses the goal**, and Gimbal's client and `--copy-first` meet it.
- **The speed misses its goal in every row.** This host takes freed memory back, and a thread then faults huge pages in at 0.5 to 0.8 GB/s, while a bare stream gave 2.9 to 5.2. Under auctions the target's idle time is the limit.
- The longest stall is over 5 ms beyond the control's in several rows. But controls had up to 88 ms, so this machine says little about stalls; its noise also raises some steady figures, which flatters those ratios.
- **Unpinned servers on a crowded machine** [had 1.7 to 2.0](crowded-machines.md#old-and-new-in-turn), where they used to have 15 to 26. That still misses.

### A little earlier, on the Intel machine

It too hands freed memory back to its host, and [its processors slow down in spells](slow-processors.md). Without disks; one run each. By then busy shards
[gathered their log entries](gathering-entries.md), which helps auctions.

| | moves | keys/s | steady p99, µs | all | moving slots | writes | moving slots: median move / worst / control | whole auctions | MB/s | of a stream | longest stall / control's, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| stock client, Zipf (6c1fa52) | 20 of 1 GB | 288,000 | 258 | 0.72 | 0.69 | 0.72 | 0.85 / 2.23 / 0.79 | | 440 | 0.17 | 27.1 / 11.2 |
| uniform; **overloaded when steady too, so it shows nothing** | 20 of 1 GB | 402,000 | 8,955 | 1.17 | 1.26 | 1.15 | 2.13 / 30.6 / 1.05 | | 289 | 0.11 | 29.3 / 24.5 |
| auctions | 20 of 1 GB | 777,000 | 488 | 1.02 | 1.13 | 1.04 | 1.08 / 1.77 / 1.00 | 1.14 | 383 | 0.145 | 8.3 / 7.0 |
| auctions, stock client (1122e76) | 6 of 500 MB | 969,000 | 436 | 1.24 | 1.48 | 1.21 | 1.42 / 4.20 / 1.02 | 1.72 | 271 | 0.10 | 4.3 / 1.6 |
| auctions, Gimbal's client (1122e76) | 6 of 500 MB | 969,000 | 601 | 0.76 | 0.62 | 0.70 | 0.97 / 1.22 / 4.74 | 0.65 | 245 | 0.09 | 2.9 / 13.0 |
| uniform, stock client, `--new-backups` (1122e76) | 6 of 500 MB | 492,000 | 203 | 3.77 | 5.05 | 2.93 | 1.80 / 7.03 / 0.85 |  | 221 | 0.08 | 8.1 / 3.5 |

The speed misses its goal in all of these, and the longest stall does with Zipf. **`--new-backups` missed the 1.5**, and a stock client's whole auctions their 1.2 at the higher load.

## Against the baseline

The baseline is **a507efa**, tagged `baseline`. It has no pacer, and does all bulk work in slices on the shards. It and 9e28f04 ran `./dev bench move --no-disk --steady 1
--background-cpus 1 --workload uniform --size 400M --background 100M --moves 2 --saturation 340000` in turn, three times each, with values of 180 to 220 bytes.

| | MB/s | p99 in move, µs | ratio: all | moving slots | writes | longest stall, ms |
|---|---|---|---|---|---|---|
| baseline | 306, 301, 345 | 694, 650, 633 | 1.98, 2.00, 2.20 | 2.54, 2.31, 2.69 | 1.82, 1.65, 1.83 | 2.7, 4.4, 2.9 |
| 9e28f04 | 699, 558, 513 | 332, 333, 324 | 1.16, 1.01, 1.07 | 1.34, 1.14, 1.25 | 1.12, 0.93, 0.99 | 1.7, 2.2, 2.2 |

By the medians, moves were 1.8 times as fast, at half the p99. The next step was measured the same way, with `--size 600M --saturation 380000`, from 7338aef, just before it.

| | MB/s | p99 in move, µs | ratio: all | moving slots | writes | longest stall, ms |
|---|---|---|---|---|---|---|
| 7338aef | 626, 348, 340 | 446, 444, 486 | 1.37, 1.38, 1.47 | 1.78, 1.55, 1.91 | 1.32, 1.19, 1.31 | 1.5, 2.1, 1.9 |
| 1103ac4 | 1,050, 801, 1,025 | 314, 425, 340 | 1.14, 1.25, 0.97 | 1.33, 1.53, 1.05 | 1.06, 1.14, 0.88 | 1.1, 1.3, 1.7 |

## The handover

`./dev bench handover --no-disk --moves 6`, at 9e28f04. Milliseconds, as median / worst. **The pause does not depend on size.**

| | 10 MB | 5 GB |
|---|---|---|
| a client's longest wait | 0.76 / 0.95 | 0.67 / 1.14 |
| the same in the control | 0.38 / 0.44 | 0.30 / 0.32 |
| the same afterwards, while filling | 0.39 / 0.50 | 1.07 / 4.84 |
| the servers' own handover | 0.54 / 0.64 | 0.53 / 0.59 |
| from the command to ownership | 26.4 / 29.2 | 26.5 / 30.0 |

## Priority pulls

`./dev bench priority-pulls --no-disk`, at 9e28f04: 49,920 reads a second for 10 s, of keys that have not arrived, over a 1 ms round trip. The donors got
**3,175 messages a second** in all, for 48,669 keys; the limit is 5,000. No backlog grew: p99 was 2.17 ms, and 2.34 in the worst second. That no key is asked for
twice at once is a [test](../CONTRIBUTING.md#tests). A server with more than four shards can send more, since each may have one message a round trip. An earlier form of this
benchmark once gave 17,628; it did not delay the links that a donor had dialled.

## Saturation

`./dev bench saturation --threads 1 --seconds 1 --rounds 3`, at 00a54ee, on 32 virtual Intel Xeon cores. Keys a second on three CPUs, with three copies. The systems
take turns; figures are medians, and ratios are round by round (least to most).

| | unpipelined | 40-key batches |
|---|---|---|
| Gimbal, with disks | 299,000 | 2,091,000 |
| Gimbal, without | 331,000 | 2,302,000 |
| Redis, without persistence | 193,000 | 832,000 |
| the floor: no store, no writes | 393,000 | 5,226,000 |
| Gimbal with disks over Redis | 1.55 (1.42 to 1.71) | **2.38** (2.36 to 2.76) |
| without disks, as Redis is | 1.65 (1.33 to 1.78) | **2.61** (2.18 to 3.04) |
| the floor over Redis | 2.04 | 6.33 |
| the goal | 1.5 | 3 |
| with disks at 9e28f04, on the AMD machine, one run | 1.50 | 1.77 |

Unpipelined, four fifths of the time is the kernel's, and the ratio is within the noise of its goal. In batches every write is applied three times, and waits for
both backups, as Redis does not. [The journal](where-a-key-goes.md) has the profile, and old against new on one machine. All values are of one size here, so the cleaner is idle.

**Steady reads over the floor's p99**, on that machine at half of saturation (`./dev bench move --no-disk --steady 1 --size 400M --background 100M --moves 2`, at d8f4087, one run):
1.24 with Zipf keys at 279,000 a second, 1.24 with uniform keys at 272,000, and 0.68 for auctions. Most of the gain over the AMD machine's 1.5 to 2.2 is the machine's: at 170,000 a second,
in turn, 7338aef gave 1.31, 1.23 and 1.20, and bbcfbb0 gave 1.28, 1.16 and 1.18.

## Crashes

`./dev bench failover --no-disk`, at d1c703d; the last two rows add `--keys zipf`, at 1be269c. No request failed.

| fault | on each server | outage, ms | re-replication | p99 meanwhile, over steady | auctions late in the next 5 s |
|---|---|---|---|---|---|
| one killed | 100 MB | 398 | done 0.05 s later | 1.11 | |
| one killed | 5 GB | 429 | 2.7 s; 1,574 MB/s | 1.28 | |
| two killed | 100 MB | 429 | done 0.06 s later | 1.13 | |
| two killed | 5 GB | 493 | 9.5 s; 1,005 MB/s | 1.52 | |
| one killed, Gimbal's client | 100 MB | 416 | | | 0.65% |
| one paused, Gimbal's client | 100 MB | 405 | | | 0.72% |
| one killed, Zipf | 100 MB | 447 | | | 10.0% |
| one paused, Zipf | 100 MB | 414 | | | 8.8% |

At 9e28f04, with 3 GB on each server, one kill gave 422 ms, 1,117 MB/s and 1.08; auctions were late 0.56% after a kill and 0.64% after a pause.
At 6702cff, on a noisy host, one kill gave 396 ms and 1,662 MB/s, and two 408 ms and 1,081; auctions were late 0.22% and 0.29%.

A key with a write in flight must wait for the failover. With Zipf keys, about as many auctions are late as the outage's share of those 5 s.

## Disks

`./dev bench disk --seconds 1.2`, at 7aad21e: three servers of two shards with 3 M records each, all on one virtual disk that writes
1.3 GB/s and reads 2.2. A cluster with disks and one without take turns for five rounds; the p99 is at half of saturation. Ratios
are the median round's (least to most). One round says little: the ratio of throughputs goes up to 1.45, which no disk can cause.

| | keys/s without | throughput | p99 without, µs | p99 |
|---|---|---|---|---|
| **a spare core**: one write in nine | 363,000 | 0.97 (0.88 to 1.15) | 297 | 0.92 (0.86 to 1.07) |
| half writes | 265,000 | 1.10 (1.00 to 1.26) | 406 | 1.01 (0.91 to 1.31) |
| batches of 40 | 1,232,000 | 1.03 (0.96 to 1.12) | 611 | 0.94 (0.75 to 1.62) |
| **none** (`--background-cpus 0`): one write in nine | 374,000 | 1.05 (0.87 to 1.45) | 296 | 1.20 (0.93 to 6.52) |
| half writes | 309,000 | 0.93 (0.85 to 1.26) | 413 | 1.11 (0.65 to 1.27) |
| batches of 40 | 1,379,000 | 0.97 (0.86 to 1.25) | 653 | 0.90 (0.69 to 1.08) |

The 1.20 is on the limit, and that row had one round of 6.5 times, which is not explained. An earlier run of it gave 1.08.

| a restart, M records a second | files over data | each shard, by the clock | for each second of the server's CPU |
|---|---|---|---|
| as first written: a spare core / none | 1.17 | 3.36 / 3.27 | 3.09 / 3.30 |
| after 1.5 overwrites a record | 2.23 / 2.41 | 2.74 / 2.48 | 2.46 / 2.56 |
| `--threads 1 --keys 4000000`, at 946260c: as first written | 1.16 | 3.86 | 3.45 |
| the same, overwritten | 2.60 | 1.12 | 1.09 |

The CPU time is of all threads and of the kernel, from the start of the process. **The goal of 3 M is missed once records have been
overwritten.** [The journal](one-stream-on-disk.md#on-a-quiet-machine) has why, and the code before this.

### Moves with disks

`./dev bench move` with each row's flags: a stock client, Zipf keys, half of saturation. One run of each, and no request failed.

| flags | commit | moves | keys/s | steady p99, µs | all | moving slots | writes | the moving slots' control | MB/s | longest stall / control's, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| `--no-disk`* | 5119f76 | 6 | 167,000 | 891 | 1.14 | 1.22 | 1.07 | 0.84 | 403 | 6.3 / 6.2 |
| none: with disks | 5119f76 | 6 | 148,000 | 349 | 1.11 | 1.30 | 1.09 | 1.08 | 615 | 2.9 / 2.0 |
| `--secure`: disks, TLS and credentials† | e400f5f | 4 | 102,500 | 530 | 0.86 | 0.86 | 0.79 | 0.78 | 330 | 12.5 / 2.4 |
| `--background-cpus 0 --size 400M --no-disk` | e400f5f | 2 | 147,500 | 267 | 1.19 | 1.42 | 1.14 | 0.98 | 396 | 5.2 / 0.6 |
| the same with disks | e400f5f | 2 | 147,500 | 321 | 1.41 | **2.40** | 1.38 | 0.94 | 324 | 7.4 / 1.2 |

\* The host was taking CPU time from the machine in this run.
† With `--saturation 205000 --bench-flags=--warmup=4`. Its steady periods were noisy; the median move's ratios were 1.10, 1.20 and 1.06.
Left to itself the benchmark took the handshakes of 5,000 connections for saturation and offered 33,000 keys/s, which gave 1.34, 1.04 and 1.73 at 428 MB/s.

With a spare core, disks cost a move nothing that shows, and with TLS it ran at about half the speed. Without a spare core there were stalls of one
time slice, 4 ms. The pager now gives way after each page (9fa1b9c), and that case has since given 1.60 and 1.67 ([above](#moves)), which **still misses** 1.5.

## TLS

`./dev bench tls --seconds 1.5 --rounds 4`, at 7aad21e. A plain cluster and one with TLS and credentials on every connection, between
servers too, take turns at saturation. **TLS costs about 30% of the throughput, or 43% more CPU for each key.**

| | keys/s, plain / TLS | ratio (least to most) | servers' CPU, µs a key | ratio |
|---|---|---|---|---|
| unpipelined | 316,000 / 215,000 | 0.69 (0.65 to 0.71) | 17.9 / 26.0 | 1.43 |
| batches of 40 | 1,341,000 / 896,000 | 0.71 (0.61 to 0.73) | 4.3 / 6.4 | 1.42 |

## Memory

`./dev bench memory --no-pin`, at 9e28f04, on a machine with other work: 10 M records take **46.9 resident bytes** each beyond key and value, and 47.3 with disks;
the goal is 48. That is 8 s after loading them; at once it is up to 4 bytes more. With a budget of 3,018 MB 85% full, 20 s of overwrites of uneven sizes, at 430,000 to
460,000 a second, left 2,894 MB resident (2,918 with disks), and none was refused.

## Moves at 0.3.0's pace

```sh
./dev bench move each/mb=10000/moves=3 each each/busy=90/mb=300
```

Six servers take auctions from stock clients while a range moves back and forth with default flags. Each whole move stands [between two shams](interleaved-periods.md#reading-its-output), and is void if one of them is off by more than 1.5.
A ratio is of the p99 in the move over that at rest, for whichever is worst of all requests, the moving slots, writes and whole auctions. **Bold figures miss the bound of 1.5.**
These are of 0.3.0 (commit 8fd03fdd), one series each; [the journal](each-move-by-itself.md#the-series) lists every move and sham.

| moves | hottest shard, % busy | keys a second | MB/s | within 1.5 | over | void | the worst second |
|---|---|---|---|---|---|---|---|
| 10 GB, ownership first | 58 | 486,000 | 321 | 3: 1.22, 1.05, 1.06 | none | none | 7.1 |
| 500 MB, copy first | 57 | 525,000 | 250 | 34, up to 1.35 | the first: **2.24** | 1 | 7.8 |
| 300 MB, copy first | 84; set for 90 | 1,171,000 | 131 | 25 | 7: **1.51, 1.51, 1.64, 1.70, 1.77, 2.00, 3.18** | 4 | 4.1 |

- With disks, six moves of 500 MB read up to 1.22, at 228 MB/s. Under Gimbal's client, six of 100 MB read up to 1.23, at 87 MB/s.
- [A new cluster's first move](what-the-fixes-after-0-2-0-cost.md#failovers-and-moves), of 546 MB from a hot source, at commit d278499b and without shams: 4 of 15 missed, with **1.57, 1.66, 2.08 and 2.97**.
- An independent generator, without shams, read 1.07, **1.71** and 1.49 for 546 MB from a hot source, at 330 MB/s. With that source near saturation it read **2.45**, and 0.57 to **6.5** in a run whose shams reached 2.4.
- 0.2.0's pace was quicker and missed more often at 60% busy: 5 of 12 moves of 500 MB, at 877 MB/s. At 90% it missed 3 of 12, at 229 MB/s.
- Two drains of 465 MB ran at 130 MB/s. Their shams were off, and the worse read **1.63**.

Growth, TLS and slow links have been measured only [at 0.2.0's pace](#moves-at-020s-pace), where single moves of those kinds read up to **2.2**.

## Moves at 0.2.0's pace

```sh
./dev bench move short short/busy=90 short/disk short/gimbal drain grow short/link=140/mb=50/rate=200K
```

These have not been repeated with the pace of 0.3.0, which is slower. The ratios pool up to 26 moves of 100 MB, with the hottest shard about 60% busy, at 440,000 to 610,000 keys a second; 90% is 1.2 M. They are from three machines.

| case | MB/s | ratio | the worst single move | |
|---|---|---|---|---|
| stock clients | 439, 401 | 1.31, **1.89** | **1.7, 4.9** | in the second, the median period read 1.21, and the host took 0.9% of the CPU time |
| 90% busy | 243, 360 | 1.37, **1.57** | **2.3, 2.1** | |
| with disks | 233 | 1.20 | 1.49 | void: shams of 0.908 |
| Gimbal's client | 438, 433 | 1.22, 1.18 | **1.7, 2.2** | |
| 4 drains of 470 MB | 131 | 1.20 | 1.32 | void: shams of 1.14 |
| growth by 460 MB, 3 times | 105 | 1.35 | **1.75** | |
| links of 140 MB/s; 30% busy | 75, 74 | 1.50, 1.44 | **1.9, 2.2** | the first is void: shams of 1.11 |
| links of 1,250 MB/s | 142 | 1.46 | **1.8** | void: shams of 0.903 |

- In seven more runs the host took 2.6 to 16% of the CPU time. Six were void, with 1.48, **1.75 to 4.7, and 291**. A drain read 1.46, but its median period **2.17**.
- Drains and growth are compared with the cluster at rest without that server. Against the cluster with it, the ratios are 1.33 and 1.23, and **2.94** for that noisy drain.
- The generator's lag, whose p99 was 110 to 320 µs, is part of every latency, and pulls the ratios towards 1. One bare TCP stream carried about 2 GB/s over loopback.

Small tablets are [slowed on purpose](pace-by-spare-time.md#pace), and larger ones move faster. These are single runs of a slightly earlier trial, whose shams were not judged:

| case | MB/s | ratio |
|---|---|---|
| 2 GB, ownership first in 16 waves | 1,341 | 1.34 |
| 2 drains of 3 GB | 716 | 1.21 |
| 100 MB with TLS | 456 | 1.24 |

There are earlier runs, [in waves](moving-in-waves.md#measurements) and [with other workloads](pace-by-spare-time.md#other-workloads).

## A crash, before 0.2.0

`./dev bench failover --fault kill --size 100M` killed one of five servers with disks, under 200,000 to 240,000 single requests a second from stock clients. No request failed.

| | Gimbal | 0.1.0 |
|---|---|---|
| the longest outage of any slots, ms | 43, 45, 28 | 423, 409, 459 |
| the repair, MB/s, counted from the kill | 361, 398, 380 | 105, 112, 122 |
| p99 before the kill, µs | 237, 285, 317 | 221, 176, 178 |
| p99 in the repair, µs | 584, 571, 562 | 331, 239, 256 |

Gimbal's p99s there are from three later runs, at 190,000 to 290,000 requests a second, whose repairs ran at 285 to 331 MB/s. 0.1.0 did not run beside those.

The runs of 97d6fac1 that gave outages of 43, 45 and 28 ms had a p99 of 1,112, 952 and 1,051 µs before the kill, and 1,174, 1,150 and 1,150 µs in the repair.
Shards then [batched their replication](cheap-writes.md) at light loads too.

## 0.3.0 beside earlier versions

0.1.0 is commit 60206d1, and 0.2.0 is 389f8540. [The benchmarks](../docs/benchmarks.md) have the methods.

Capacity:

| millions of keys a second | 0.3.0 (commit c7ffb9b8) | 0.2.0 |
|---|---|---|
| capacity | 1.77, 1.75, 1.82 | 1.78, 1.83, 1.73 |
| saturation | 2.45, 2.76, 3.02 | 2.16, 2.60, 2.80 |

The ranges overlap, here and in [two earlier series](what-the-fixes-after-0-2-0-cost.md). Compare figures only within a series: 0.2.0 itself read from 1.72 to 2.19 in the three.

This series is of a commit shortly before 0.2.0. Redis had a primary and two others' replicas on each server's cores, and does not wait for its replicas.

| thousands of keys a second | Gimbal | 0.1.0 | Redis 8.8 |
|---|---|---|---|
| capacity | 1,925, 2,020, 1,996 | 1,684, 1,885, 1,957 | 1,082, 1,284, 1,415 |
| saturation | 2,545, 3,176, 2,832 | 2,648, 3,226, 3,078 | 1,750, 2,335, 2,287 |
| capacity with 4,000 connections asked for: [another series](one-request-path.md#capacity-the-goal-was-missed) | 1,360, 1,411, 1,339 | 1,138, 1,206, 1,055 | |

By the medians, capacity is 1.55 times Redis's. It is 1.06 times 0.1.0's, with ranges that overlap, and 1.2 times with many connections: **the goal of 1.4 is missed**.
Saturation is lower than 0.1.0's in each pair, and with many connections the p99 below capacity is worse. The limit on open files can hold those 4,000 to about 3,200.

A crash:

| | 0.3.0 (commit d278499b) | 0.2.0 |
|---|---|---|
| the longest outage of any slots after one kill, ms | 30, 25, 28 | 33, 35, 38 |
| after two kills, ms | 53, 49, 87 | 36, 52, 46 |
| the repair after one, MB/s, counted from the kill | 319, 316, 311 | 330, 286, 305 |
| p99 before that kill, µs | 243, 216, 240 | 289, 275, 271 |
| p99 in that repair, µs | 521, 469, 517 | 536, 453, 492 |

In [an earlier series](earlier-benchmarks.md#a-crash-before-020), 0.1.0 had outages of over 400 ms and repairs of a third the speed, but **a lower p99 in them**, of 239 to 331 µs.
Before 0.2.0, pipelined writes cost about a fifth more CPU than in 0.1.0.

## Beside Redis, before 0.2.0

This series is of a commit shortly before 0.2.0. Redis had a primary and two others' replicas on each server's cores, and does not wait for its replicas.

| thousands of keys a second | Gimbal | Redis 8.8 |
|---|---|---|
| capacity | 1,925, 2,020, 1,996 | 1,082, 1,284, 1,415 |
| saturation | 2,545, 3,176, 2,832 | 1,750, 2,335, 2,287 |
| capacity with 4,000 connections asked for: [another series](one-request-path.md#capacity-the-goal-was-missed) | 1,360, 1,411, 1,339 | |

By the medians, capacity is 1.55 times Redis's. The limit on open files can hold those 4,000 connections to about 3,200.

## What disks cost, in short

Three servers of two shards, records of 22 + 200 bytes, measured before 0.2.0; [the runs and their spread](earlier-benchmarks.md#disks).

| | with a spare core | without |
|---|---|---|
| throughput, over that without a disk | 0.97 to 1.10 | 0.93 to 1.05 |
| p99, over that without a disk | 0.92 to 1.01 | 0.90 to 1.20 |

| a restart loads | the files, over the data | M records for each second of CPU |
|---|---|---|
| records that were written once | 1.2 | 3.1 to 3.4 |
| a stream that has been overwritten and swept | 2.2 to 2.4 | 2.5 |
| the worst seen, probably while the first round of images is unfinished | 2.6 | 1.1 |

Leave a server a spare core if you can: without one, disks [worsen the p99 during a move](earlier-benchmarks.md#moves-with-disks).

Shards load side by side, each reading its next file meanwhile. A shard replays about 0.4 GB/s of entries and 0.8 GB/s of images, so on a fast disk the shards are the limit.

With three shards of a server that holds 1 GB, loading took 0.9 s, three times as long as reading the files. After a crash and a start 1.5 s later, 0.4% of its data was copied.
That is three runs of `./dev bench comeback --servers 5 --threads 3 --event crash --rate 200000` on a quiet machine of 32 cores.

## 0.4.0's moves beside 0.3.0's

```sh
./dev bench move --no-disk whole/mb=2500/rate=520K whole/mb=2500/rate=1150K whole/mb=10000/rate=520K drain/mb=2700/rate=520K short/rate=520K
```

Six servers take auctions from sixteen stock clients, with default flags, no disks, and memory that the machine has touched before. A ratio is of the p99 in the move over that at rest,
for whichever is worst of all requests, the moving slots, writes and whole auctions. **Bold figures miss the bound of 1.5.**
The figures come from a script like that command, which ran 0.3.0 and 0.4.0 in turn, three times each. The hottest shard was about 60% busy at 520,000 keys a second, and 84 to 97% at 1,150,000.
Shams read 0.95 to 1.02 at the lower rate. At the higher they read 0.98 to 1.28, and two rests differed by up to 2.2, so those ratios say little.

| | keys a second | MB/s | ratio | 0.3.0's MB/s | its ratio |
|---|---|---|---|---|---|
| moves of 2.5 GB | 520,000 | 1,383 to 1,697 | 1.36, 1.45, 1.46, **1.57, 1.68, 1.84** | 517 to 1,178 | 1.17, 1.31, **1.60** |
| the same | 1,150,000 | 921 to 1,162 | 0.87, 1.21, 1.31, 1.47, **1.80, 1.84** | 126 to 182 | 1.21, 1.50, **1.60** |
| a repair of 4.2 GB, from the kill; the ratio leaves out its first 0.3 s | 520,000 | 1,863 to 2,621 | 1.31, 1.33, 1.40 | 2,155 to 2,607 | 1.09, 1.30, 1.42 |

These were not run in turn with 0.3.0:

| | keys a second | MB/s | ratio |
|---|---|---|---|
| moves of 9.9 GB: a cluster's first, and the next | 520,000 | 1,628; 2,078 | 1.28, 1.16 |
| two more | 1,150,000 | 1,440; 1,358 | 1.40, **2.04** |
| two drains of 2.5 GB. In the series above, with fewer fillers, 0.3.0's three ran at 450 to 589 MB/s and read 1.39 to 1.47 | 420,000 | 2,357; 2,911 | **1.68, 1.64** |
| nineteen moves of 100 MB, pooled, with 48 clients | 520,000 | 1,025 | **2.83** |
| a move of 2.5 GB with disks | 530,000 | 1,398 | **1.53** |
| two with TLS | 310,000 | 853; 883 | 1.36, 1.48 |
| two of 0.6 GB with no spare core | 400,000 | 119; 242 | **1.63, 1.67** |
| growth from 6 servers to 12, of one shard each: 4.6 GB | 280,000 | 2,042 | **3.46** |

One bare TCP stream carried 2,030 MB/s. The fewer a move's waves, the larger the share of its keys that can miss, and the higher its ratio; see [the journal](the-tail-of-a-fast-move.md).
A move into memory that the virtual machine had never touched ran at 270 MB/s; [a new server prepares its own](pace-by-spare-time.md#pace).

## Loading and saving, at 6993bf28

```sh
./dev bench transfer --redis FOLDER_OF_REDIS_8_8
```

On 6993bf28: 4 M records of about 130 bytes, and six servers with disks and no spare core. The tool has eight CPUs. Redis 8.8 is one server, with no replica and no disk.
Speeds are medians of three runs, in millions of records a second. The auctions read 28,000 keys a second from each shard.

| | speed | for each CPU of the tool | `redis-cli --pipe` | beside auctions | their p99, times that at rest |
|---|---|---|---|---|---|
| `SET`s | 2.77 | 1.40 | 0.70 | 0.36 | 1.16, 1.01, 1.27 |
| `HSET`s | 2.02 | 0.81 | 0.41 | 0.24 | 1.11, 1.12, 1.19 |
| `HINCRBY`s | 2.48 | 1.22 | 0.64 | 0.35 | 1.14, 1.18, 1.24 |
| CSV | 2.85 | 1.14 | | | |
| JSON Lines | 2.67 | 0.85 | | | |
| an RDB file | 2.34 | 1.12 | | | |
| restore | 3.26 | 2.32 | | 0.43 | 1.14, 1.23, 1.22 |
| backup | 2.70 | 2.08 | | | 1.33, 1.02, 1.46, of the counters |
| export | 3.01 | 1.57 | | | |
| flush | 4.18 | 9.75 | | | |

With `--threads 1 --records 2000000`:

| `--servers` | CSV | backup | flush | restore | restore beside auctions | their p99, times that at rest |
|---|---|---|---|---|---|---|
| 5 | 1.48 | 2.48 | 2.65 | 1.91 | 0.18 | **2.78**, 1.16, 1.07 |
| 10 | 2.39 | 2.47 | 3.58 | 2.94 | 0.36 | 1.30, 1.07, 1.06 |
| 20 | 3.20 | 2.49 | 5.56 | 4.08 | 0.68 | 1.01, 1.08, 0.98 |

[The journal](bulk-data-by-slots.md) has what binds, and the shapes of file that are slower.
