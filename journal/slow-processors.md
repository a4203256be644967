# The single bad moves were slow processors

**Problem.** In runs of 20 moves, one or two would have 20 to 40 times the steady p99, most often with `--new-backups`, and decide the pooled figure. No trace had caught one. We suspected the three fillers.

**Caught.** With [every turn recorded](only-when-idle.md) for ten moves, one had 40.5 (d48a62b, the 32-core Intel machine). It began in the move's last 5%, when nothing was being pulled or merged, and went on
through most of a second, into the control. One shard, and no other, changed within 26 ms, and later changed back as suddenly:

| | requests a millisecond | of its time: reading | sending | in the background | p99 |
|---|---|---|---|---|---|
| before and after | 43 | 13% | 41% | 0 | 0.2 ms |
| during | 42 | 37% | 57% | 0 | 15 ms |

The same work took nearly twice as long. That is either a state that feeds itself, which would be our fault, or a slower processor.

- **It does not feed itself.** We stopped a server for 40 ms sixteen times, at 32 and at 52 requests a millisecond, which leaves a longer queue than that. Each time it was gone within about 100 ms. The machine's count of
  packets does not rise in such a spell either, and there are no retransmissions.
- **The processor is slower.** Every 2 ms each shard timed a loop of 5,000 additions, and two empty system calls. The loop takes 0.56 µs at best. In overloaded spells it took 0.69 to 1.0, and the calls, which touch memory, up to
  2.8 times as long as usual. The spells come in steady periods too.
- **Some of it is our own doing.** With up to 16 of the 32 virtual CPUs spinning, that loop was rarely slow. With 24, eight of them were slow nearly all the time, as pairs of hardware threads on one core would be. The move benchmark keeps
  24 to 30 busy. But a run with half as many had such spells as well, so the rest is the host's: we guess other tenants, or a move to the other socket.

**Why it shows more in a move.** At half of saturation a shard survives being 1.5 times slower, and a target that is also pulling does not. In one run of auctions, sorted by the slowest of the source's and target's shards in each 20 ms:

| the loop took | share of the move | p99 of the moving slots, steady / in the move |
|---|---|---|
| under 1.15 times its best | 15% | 0.49 / 0.64 ms |
| longer | 85% | 0.9 to 1.0 / 7 to 13 ms |

Other runs were less clear-cut: with single requests and disks, 0.44 / 0.71 ms while it was fast, and in one run of those there was no order at all. So this explains the outliers, and **not every miss of 1.5**. Real servers have
neighbours too. Where that matters, use Gimbal's client or `--copy-first`, which add no pulls.

**Tried, and not kept.** A saturated shard gives background work a sixteenth of its time after 50 ms, which must prolong such a spell. Waiting a second instead gave 1.98, 1.83 and 3.37 on the moving slots, against 2.53, 2.47, 2.27
and 2.30: no clear gain, and the two slowest moves of the comparison.

**The machine also has a pulse.** In ten-minute days, slow seconds came two minutes apart and just as shifts began, and we suspected the balancer. But they came with the balancer off too, at the even shifts instead of the odd.
Four or five in each of three runs, made over four and a half hours, fall within a second or two of one clock with a period of 120.03 s. So it was chance that two runs began in step with it. We did not find what runs then: a thread that watched three of the CPUs saw no pause, and a fourth day had no slow second at all.

**Other shapes of data**, one run each, turned up nothing new: values of 24 to 32 bytes gave 1.13 on the moving slots, and a mix of up to 200 KB 1.11. Values of 20 to 100 KB gave 4.07 in a run in which the generator stalled too, and
0.78 in a second one, whose moves were less than half as fast.
