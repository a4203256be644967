# An honest benchmark for moves

**Problem.** `./dev bench move` said that moves mostly kept p99 within 1.5 times its steady value, and often *lowered* it. A generator
written independently saw 1.5 to 2.5 times at a loaded target. A ratio well under 1 should have warned us: moving data does not make a server faster.

## Two wrong guesses

**That polling only during moves was an optimisation.** Shards stayed awake while pulls were arriving and slept otherwise, so we compared a
polling server with a sleeping one. In the independent measurements that turned a ratio of 1.40 into 0.58 for a stock client, and 0.99 into 0.37
for Gimbal's. Shards now poll by [a rule that knows nothing of moves](one-scheduler.md).

**That freeing is part of a move.** The measured period was `gimbal move`, which waits until the source has its memory back. Those quiet
seconds were pooled with the copy, and thinned its slow requests below the 1% that a p99 sees. A move now ends at three complete copies, the
freeing is a period of its own, and each move's worst 200 ms or second is reported too.

The old benchmark also touched memory in advance, and knew one layout and one size of record. [The manual](../docs/benchmarks.md#running-the-benchmarks) has the rules that replace it.

## Design

- **A script names the periods** over the generator's standard input. The shell commands that did so before could not end a period in the
  middle of a command, or change the rate between moves.
- **The way back from a relief is a move to a loaded target,** so one loaded cluster measures both in turn. Loading takes 16 s and a move with its
  steady periods and sham about 10 s. The price is that only a cluster's first move finds cold memory, so its speed is given apart.
- **The sham comes before the move,** in the layout of its reference. It cannot know the move's length, and takes that of the last one.
- **Deletions and expiry are checked without a history.** The kind of a write follows from its key and generation, so a reader can work out whether
  the key may be missing. Only a fixed share of keys is ever removed, so a lost key is still noticed in a run that did not write it.

## What we got wrong on the way

All on a quiet virtual machine of 32 AMD EPYC cores, with the servers of 2cf2ea0.

- **Saturation depends on the connections.** With one for each request in flight (108edee) the skewed layout served 1.28 M keys a second in auctions.
  Over the 200 to each server that the measured load uses (c677f0d) it served 2.88 M, because a queue turns into fuller packets. The independent generator found 2.78 M.
- **For the same reason 120% of the lower figure was no emergency:** over 200 connections the moving slots' p99 was 7 ms. An emergency now has 1,200
  connections to each shard, and begins at 25 to 57 ms.
- **An emergency must be one that a move can end.** With half of all keys on the hot slots, auctions had a p99 of 46 ms before the move and 37 ms after it, probably since
  an auction sends each shard a message however few of its keys are there. With 90% (badb016) they went from 57 to 5.8 ms.
- **The generator was the limit at 75% under auctions:** 11 of its 12 CPUs were busy, and the steady p99 was 98 ms. It sent each auction by itself however late it
  was, which a closed loop does not. Late requests now share packets. That cell has not been measured since.

## The first figures

The new rules were first measured on the servers of **2cf2ea0**, by the benchmark of c677f0d (three moves a row) and badb016 (†, two moves, another machine).
The client is stock, and each move is 556 MB. That program still polls only in moves, so these ratios are if anything too kind. No answer was wrong and no request failed.

| case | keys/s | moving slots' p99 before / during, µs | over the reference: all / moving / writes / auctions | highest over before | MB/s |
|---|---|---|---|---|---|
| relief 50%, auctions | 1.44 M | 2,492 / 3,252 | 1.16 / 1.31 / 1.02 / 1.37 | 1.4 | 110 |
| relief 50%, uniform | 0.49 M | 1,063 / 728 | 0.63 / 0.68 / 0.62 | 0.68 | 585 |
| relief 50%, Zipf† | 0.50 M | 2,281 / 1,127 | 0.60 / 0.49 / 0.66 | 0.66 | 270 |
| relief 75%, uniform† | 0.74 M | 3,770 / 3,486 | 0.76 / 0.92 / 0.74 | 0.92 | 182 |
| relief 75%, Zipf† | 0.76 M | 73,234 / 4,153 | 0.04 / 0.06 / 0.05 | 0.06 | 103 |
| loaded target, auctions | 1.50 M | 2,106 / 6,380 | **2.14 / 2.29 / 1.83 / 2.34** | 3.0 | 136 |
| loaded target, uniform | 0.55 M | 503 / 2,404 | **1.60 / 1.56** / 1.27 | 4.8 | 208 |
| loaded target, Zipf† | 0.54 M | 2,590 / 3,866 | 1.28 / 1.49 / 1.08 | 1.5 | 181 |

A bare stream gave 2.6 GB/s, and 2.0 on the other machine. An emergency under auctions† took 1.6 s to end, and p99 first rose 3.3 times.

The independent generator made one move of each of two cases, on the same machine and at the same rates:

| | saturation, ours / its | steady p99 of all, µs | moving slots' p99 in the move, µs | MB/s |
|---|---|---|---|---|
| relief 50%, auctions | 2.88 M / 2.78 M | 2,053 / 1,393 | 3,252 / 2,752 | 110 / 101 |
| loaded target, uniform | 1.09 M / 1.10 M | 514 / 762 | 2,404 / 2,621 | 208 / 248 |

Rates, speeds and latencies in the move agree within a fifth. The steady p99 differs by half in either direction, and the ratios with it.

**Still weak.** At saturation the generator is busy on 11 to 12 of its 12 CPUs, so we have not shown that the limit is the servers' alone. At 50% under auctions
its send lag had a p99 of 1.0 to 1.5 ms, which is part of every latency and pulls ratios towards 1. Only more machines can mend that.

## The rules in 0.4.0

### What `gimbal bench` sends and checks

```sh
gimbal bench --servers 127.0.0.1:7000 --load --keys 1000000 --threads 4 --concurrency 256 --connections 256   # a closed loop
gimbal bench --keys 1000000 --auction 40 --zipf 0.99 --rate 100000 --cpus 6,7 --maps 32 --moving 0-1023 --repeat 10 \
  --event 'gimbal move 0-1023 --to s5' --event 'gimbal move 0-1023 --to s1' --summary moves.json --svg moves.svg
```

It exits with 1 if an answer was wrong or a command failed. `--help` lists every flag.

- **Load.** With `--rate`, which counts keys, requests are due at random times whether or not earlier ones were answered. Latency
  counts from then, through every redirect and retry. A request that fails is infinitely late. `send_lag` is the generator's own part.
- **Clients.** Each of `--maps` clients finds out about a move for itself. [client.md](../docs/clients.md#the-c-client) describes `--client stock` and `gimbal`.
  With `--client plain`, `--servers` names gateways. Each of `--connections` clients sends an auction as one `MGET`, and its writes on a second connection, as [the example bidders](../examples/bidders) do.
  When a connection breaks, or is silent for `--patience` (writes: at least 2 s), it turns to another gateway. It sends again what has no answer, except auctions older than that patience, which fail.
  An error is not retried. Bidders have `--patience 0.02 --read-deadline 0.01`; the defaults wait, so that a closed loop can find the saturation.
- **Late auctions.** `--late FILE` gets a line of JSON for each, about its first read that failed, or else its last: `due` (Unix time), `waited_us`, `own_us` (the generator's part),
  the first `server` asked, the `detour` (`none`, `left`, `redirected` or `retried`), and the latest `trouble`.
- **Keys.** Each `--range` has keys of its own. Runs that name the same slots and `--transient` share the keys, so one `--load` serves many.
- **Checks.** An answer is wrong if it is missing, damaged, another key's, present though never written, older than a write that was
  acknowledged before the read began, or expired over 50 ms early or late. Writes that overlap count as equally new. A run with
  `--other-writers` cannot tell whether another's value is stale. For linearizability use `gimbal check`.
- **Events.** Each `--event` is a shell command with the periods `before`, `during`, `after` and `control`, which is as long as `during`.
  With `--driven` it prints `ready`, and then follows lines of input: `event NAME`, `rate N`, a period's name, `final` or `unmeasured`.
- **Several machines.** Give each the same `--start-at` and a `--save FILE`. `gimbal bench merge` reports on them together.
- **The floor.** `gimbal bench floor` is the servers' event loop with no store. Measure it with `--writes 0`.

| in the JSON summary | (infinitely late is `null`) |
|---|---|
| `phases.PHASE` | those periods pooled: `seconds`, `served_per_second`, `outage_ms`, `late_auctions`, `redirects`, `retries`, `hedges`, `map_loads`, `busy_us` |
| `phases.PHASE.SERIES` | `count`, `failed`, `p50_us`, `p99_us`, `p999_us`, `max_us` of `all`, `moving`, `reads`, `writes`, `auctions` and `send_lag` |
| `phases.PHASE.ratios.SERIES` | `p50`, `p99` and `p999` over those of `before` |
| `events[]`, `phases_by_command`, `p99_ratios_across_events` | the same for each event and each command; the `median` and `worst` ratio |
| `timeline`, `worst_second` | the p99 of each `--window`, and the worst second |
| `wrong_answers`, `wrong_examples`, `failure_examples`, `keys_read_back` | |
