# One flow controller for migration

**Problem.** Nothing steered by the promise. `Pacer` held the median round trip of a probe, `Rests` slowed a filler that guessed that it lacked a core, and `Allowance` applied `--max-rate`. None of them
looked at a request, and none ran at a donor. With an overloaded source the pacer measured a "quiet" round trip of tens of milliseconds, took it for normal, and opened its window:
`--copy-first` then took p99 from 54 to 308 ms.

**The first design.** [The second](#the-second-design-blame-only-what-takes-time) keeps this structure, and changes when the rate is cut and how probes are read. Each shard has one `FlowController`, for all the bulk data that it pulls or sends. [Resting between pulls](resting-between-pulls.md) had shown that a window limits a link's queue and cannot limit CPU, so it has
two limits. The *window* is the old pacer's rule, which worked for links, except that it now ignores echoes from overloaded shards. The *rate* is new. Every 10 ms it compares the p99 of the shard's own requests with a target, and grows by
a fifth or falls by a quarter. `--max-rate` is the same token bucket, with a fixed rate.

## Choices

**Each shard protects its own requests.** The first design sent the donors' latencies to the filler, which would then have needed a rate for each donor, and a choice of donor by those rates. With a rate at each
end nothing is sent. A donor that suffers answers more slowly, and the filler already prefers the donor with the fewest pulls in flight.

**A verdict for each period, not a count of slow requests.** Holding the share of slow requests at 1% is exactly the promise. But one stall of a virtual machine makes half of a period's requests slow, whatever the
bulk data does, and a controller that counts them stays at its floor on a noisy host. The target is therefore the 75th percentile of the quiet periods' p99, and the steps balance when two periods in five miss it.
The price is that a rare long stall which the data does cause is under-weighted.

**Pauses that taught each other, again.** A move that brings a shard requests raises its p99 for good, and slowing the data does not cure that. So the first version paused, and measured what is normal, whenever three periods of
five had missed the target. With one shard in the unit test's model that was fine. With four on one machine, p99 ended at 9.7 times the steady one: each shard that paused learned the harm of the other three.
[The pacer had made the same mistake](pacing.md#shards-that-taught-each-other). The second version paused by itself only if it had gained requests, and otherwise with all the others, once a second by the wall clock. The model then stayed under 1.4, but that rule did not last either (below).

**Cuts that were deeper than they looked.** A cut used to start from what had flowed in the last period, and the rate grew only after a period that had used half of it. Between machines a donor's pulls come in
bursts, so most cuts were to 0.35 and few periods earned growth: sampled four times a second, the donors' rates were often at the floor of 8 MB/s on a link of 205. The unit test's model showed the same once its data came in bursts, with 14 MB/s
of the 52 on offer and no harm from them at all. The steps are now always the same, and the rate is only kept within three times the average use.

## What real clusters showed

These are from quiet virtual machines of 32 AMD cores, with `./dev bench move`, 556 MB a move, at half of saturation. A row is one run of one to three moves, and each step had a fresh machine, on which a bare stream gave 1.7 to 2.6 GB/s.
So they show large effects only. The variants without a commit were switches in throwaway builds. A cell is the highest pooled p99 ratio over the reference, and MB/s.

| | relief, auctions, stock client | loaded target, the same | relief, Gimbal's client | loaded target, the same | relief, uniform keys, stock client |
|---|---|---|---|---|---|
| 2cf2ea0, for comparison | 1.37; 110 | 2.34; 136 | | | 0.68; 585 |
| 52dbae0 and soon after; ownership first | 0.87 to 4.4; **17 to 20** | | | | |
| never idle is not overloaded (23c8ea8); the way forced, except for uniform keys | 1.16; 74 | 1.43; 59 | 1.22; 140 | 1.28; 83 | 0.96; 306 |
| the same with no limit on the rate or the window | 1.29; 417 | 0.95; 448 | 1.50; 263 | 1.23; 384 | 0.68; 859 (earlier code) |
| the same with a margin of 40% and cuts to 0.8 | 1.05; 372 | 1.05; 172 | 1.18; 148 | 1.27; 80 | 0.62; 368 |
| that, with an eighth of a busy shard's time and the window open | 1.03; 238 | 2.09; 317 | | | |
| a margin of 20%, and pauses four times a second (8343afc) | 1.30; 168 | 1.13; 141 | 0.83; 166 | 1.39; 153 | 0.44; 349 |

**Wrong guess: a shard that is never idle is overloaded.** Under auctions a shard batches more as it gets busier, so at half of the cluster's peak it has no idle turn for tens of milliseconds, with a p99 of 1 to 2 ms. The controller
held every such shard at its floor, and moves ran six times more slowly than before it existed. An overload now also needs a p99 over 10 ms. The unit test's model had no notion of idleness, so it could not have shown this.

**Wrong guess: only more requests make a shard legitimately slower.** A log of the controller showed targets at the floor for 0.5 to 1.5 s, with 90 to 100% of their periods over the target. With Gimbal's client a new owner
gains few requests, since reads avoid it, but its writes probably wait longer for backups that have taken those reads. All shards now pause together four times a second, one pause is enough to raise the target, and the rule about requests is gone.

## The second design: blame only what takes time

**The first design did not earn its cost on loopback.** Four variants took turns, move by move, on one cluster (throwaway switches on 3e19b13; four moves a cell, at 1.44 to 1.50 M keys a second in auctions). A cell is the highest pooled ratio, and MB/s.

| | relief, auctions, stock client | loaded target, the same | relief, Gimbal's client | loaded target, the same | relief, uniform keys, stock client |
|---|---|---|---|---|---|
| as it was | 0.95; 200 | 1.46; 105 | 1.01; 235 | 1.24; 110 | 0.81; 245 |
| no limit on the rate or the window, no pauses | 0.98; 492 | 1.78; 512 | 1.04; 658 | 1.57; 385 | 1.24; 971 |
| that, with a window of 12 MB and earlier slices on a busy shard | 1.24; 595 | 2.28; 599 | | | |
| a fixed 150 MB/s for each shard | 1.20; 266 | 1.10; 264 | 1.28; 248 | 1.29; 248 | 1.85; 265 |

So a relief can bear full speed and a loaded target cannot, and the controller gave both the same low rate. It could not tell them apart, because in both the target's p99 doubles or trebles with the requests that it has taken over.
What does tell them apart is how much time the target has left.

**Now a slow period is blamed on the data only if the data took a noticeable part of it** (8946b8f): more than a 64th of the shard's time and a quarter of what requests left over. The scheduler counts the slices, and the thread's waits for a CPU count too,
so a server with no spare core or on a crowded machine reaches that share at a low rate, and is then steered by its p99 as before. An overloaded donor has no such excuse. An overloaded filler has, since the data ends its misses.

| the share that is not blamed | relief, auctions, stock client | loaded target, the same | relief, Gimbal's client | loaded target, the same | relief, uniform keys, stock client |
|---|---|---|---|---|---|
| 0.8% and 12% of the spare time | 0.96; 206 | 2.05; 193 | 0.80; 498 | 0.97; 224 | 1.02; 382 |
| **a 64th and a quarter** | 1.50; 300 | 1.65; 263 | 0.96; 678 | 1.14; 460 | 1.23; 710 |
| 3% and 40% | 1.71; 337 | 1.78; 452 | | | |

That is one run of four moves a cell, at 1.26 M keys a second on a slower machine. The stock client's ratios under auctions have no order, and the steady p99 itself varied by a third between cells. A log of the periods showed a filling shard spending 4% of its time on 188 MB/s and
5.6% on 444, and a donor about 1.8% whatever it sent. So much of the cost is for each pull and each slice, and a low rate saves less than one would think.

**A probe's wait in a shard is no longer taken for the link's.** A busy shard's turns last most of a millisecond, and a move lengthens them. An echo now says how long its sender's last turn was, and two thirds of that and of the filler's own are subtracted. Kernel timestamps were
considered and not built: a TCP read reports the stamp of its last packet, and replication follows a probe closely on the same connection.

**Wrong guess: only a shard that is held down needs frequent pauses.** With pauses four times a second for those and once for the others, the unit test's four shards again learned each other's harm, and ended at ten times the steady p99. All now pause together twice a second.

**Between machines the window starved some shards.** On nine servers of eight cores, a target's shards sat for many seconds at windows of 4 to 50 KB beside a sibling at 4 MB. The link was full all the same, at 0.64 to 1.1 of a stream, but the move's end was one slow shard.
The likely cause is that the large window stood in the shared bulk connection's buffer, where probes do not see it. A window is now limited to 512 KB more than what the shard has lately moved in 12 ms and a round trip (e8e0416), and the usual round trip rests on 96 probes instead of 32.
Restarting the quick growth after each pause was tried too. A model with stalls for a third of the time did as well without it, so it was not kept.

**Wrong guess: some step of a handover stalls a shard.** In every case the moving slots' p99 doubles for the 50 ms in which ownership passes. Timers around every message, slice and flush found no step that regularly took over 250 µs. What remains is the two round trips of the pause
and the redirection, each through a busy shard's turn.

**Pausing twice a second nearly stopped repairs on a starved machine.** Each pause took eight quiet probes in a row, and nothing was pulled meanwhile. With a round trip of 60 ms or more that was the whole half second. An independent check under heavy load found it:
a fault that used to heal in seconds had not healed after 140. A round of quiet probes now ends after 30 ms, and the next comes no sooner than eight times its length. The model had only ever had a round trip of 1 ms.
That fix showed that a story had passed by luck. After a bulk connection had lost its chunks for 5 s, the timeout of pulls had doubled to 4.8 s, and only the slow probes had delayed the last pull until the loss was over.
The timeout now grows by half (0915fca). That shortens the worst wait, but a fill can still idle for some seconds after such an outage.
