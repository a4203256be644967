# Resting between pulls

*Superseded by [one flow controller](one-flow-controller.md).*

**Problem.** On servers of one core, between machines, drains had 2.4 to 2.9 times the steady p99, and [the pacer saw nothing](growing-and-draining.md#how-many-copies-at-once) in its median.

Figures are from six such servers at 9,000 requests a second, which keeps their cores 40 to 55% busy, mostly with the network's tunnel. A tablet moves there and back with `--copy-first`.
The losers were switches in a throwaway build, ran once each, and have no commits.

**What the tail is.** The filler logged its probes and its core. Whenever the core was less than about a third idle, the host took 15 to 25% of it, and probes had a median of 1.4 ms and a p99 of 20 to 30.
That looks like a CPU quota on the whole machine, enforced by stopping it, as a container's is. We could not see the host to confirm it.

## A smaller window does not help

| the window | p99 over steady | MB/s | the filler's idle share |
|---|---|---|---|
| as it was | 6.2 | about 33 | |
| at most 128 KB | 3.3, 3.7 | 39 to 50 | 0.2 to 0.35, from 0.6 to 0.7 |
| at most 32 KB | 4.5 | 13 | 0.2, from 0.6 |
| shrinks while the core has lost 40% of its idle time | 5.9 | 1 to 2 | 0.15, from 0.54 |
| cut hard by any probe four times over the target | 2.5, of the usual steady p99 | mostly 1 to 5 | 0.1 to 0.4 |

We had expected one of the last two to work. Both drove the window to its floor of 4 KB, and **the core was as busy at 2 MB/s as at 50**. A window is four pulls for each round trip whatever its size,
and there is a probe every millisecond, so the packets stay. A window limits a queue on a link. It cannot limit CPU.

## Rests do

One pull at a time, and then nothing, not even probes, for a multiple of the time that it took. It needs no signal: on a busier machine a pull takes longer, and so does the rest.

| pull | rest | p99 over steady | MB/s |
|---|---|---|---|
| 64 KB | 1, 3 and 7 times | 0.85 to 1.17 | 4 to 9, 3 to 6, and 2 |
| 256 or 512 KB | 3 times | 0.76 to 1.11, of a steady p99 that was twice the usual | 4 to 12 |
| **the pacer's window, up to 256 KB** (96ddf8a) | 2 times | 1.24, 1.27 | 5 to 12 |

[Among 60 servers](earlier-runs-at-scale.md#60-servers) some tablets of 57 MB then took 30 s. We believe that the window had fallen to its floor on machines that were overloaded anyway, so a resting pull is now at least 32 KB (e4c16ba).
The price is a queue of 2 ms on a link of 14 MB/s, by arithmetic. That build, on other and quicker machines, with and without rests in turn; two moves of 28 MB each time:

| | p99 over steady | the moving slots | seconds for both |
|---|---|---|---|
| `--copy-first`, without | 9.2, 6.4, 4.6 | 7.8, 8.9, 6.8 | 1.3, 1.7, 1.1 |
| with | 1.06, 1.09, 1.09 | 1.7, 1.2, 1.15 | 3.7, 3.0, 2.8 |
| ownership first, without | 8.2, 9.9, 10.0 | 9.9, 12.5, 11.2 | 0.7, 0.9, 1.0 |
| with | 0.87, 1.05, 0.90 | 0.72, 1.04, 1.03 | 2.5, 3.0, 2.6 |

The run before it, on slower machines, had its switch set one run early by mistake. Read accordingly it had 4.7 to 9.1 without, and 1.02 to 1.28 with; but 1.4 to 3.1 for the moving slots when ownership went first.

**On loopback it neither costs nor gains.** `./dev bench move --no-disk --steady 1 --workload uniform --size 300M --background 100M --moves 2 --saturation 340000 --background-cpus 0`
on a quiet machine, in turn; the last three of each with `--touch-memory 8G`:

| | MB/s | p99 over steady | the moving slots |
|---|---|---|---|
| without | 152, 186, 195; 197, 211, 217 | 1.07 to 1.20 | 1.28 to 1.58 |
| with | 166, 183, 187; 168, 214, 233 | 1.08 to 1.21 | 1.19 to 1.47 |

One earlier pair had 190 and 151 MB/s, and 1.38 and 1.84 for the moving slots, the second with a control of 1.61.

**A lightly loaded server pays with half its speed.** At 50,000 requests a second and 400 MB, in turn (93d3df6 and 6c1fa52): 499 and 494 MB/s without rests, and 271 and 282 with. The moving slots had 1.20 and 2.65
without, and 1.42 and 1.34 with.

**Drains, to their end** (3ff2705). On seven such servers, each with 3 M records, one took 94 s at half of saturation and another 51 s at a fifth, with 1.32 and 1.20 times the steady p99. So a server
of one core is drained at 7 to 13 MB/s. [earlier-runs-at-scale.md](earlier-runs-at-scale.md#60-servers) has those runs.

## Limits

- Between machines a move takes about three times as long. Repairs never rest, nor does a shard with a spare core, or with under 100 requests a second.
- Only the filler rests. A donor without a spare core is not spared by a filler that has one.
- A container's quota counts as its cores, but a quota on a whole virtual machine cannot be seen from inside.
- On an overloaded machine a repair's window can still fall to the floor, where it costs as much and achieves less.
