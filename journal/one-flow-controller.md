# One flow controller for migration

*Superseded by [pace by spare time](pace-by-spare-time.md).*

**Problem.** Nothing steered by the promise. `Pacer` held the median round trip of a probe, `Rests` slowed a filler that guessed that it lacked a core, and `Allowance` applied `--max-rate`. None of them
looked at a request, and none ran at a donor. With an overloaded source the pacer measured a "quiet" round trip of tens of milliseconds, took it for normal, and opened its window:
`--copy-first` then took p99 from 54 to 308 ms.

**What it is now.** Each shard has one `FlowController`, for all the bulk data that it pulls or sends. [Resting between pulls](resting-between-pulls.md) had shown that a window limits a link's queue and cannot limit CPU, so it has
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

## Not settled

**The controller has not earned its cost on loopback.** With no limits at all, stock clients' moves were about three times as fast, at ratios that were no worse. Only Gimbal's client in a relief, at 1.50, looked worse without it. Now that
[the shards do little for each byte](bulk-data-off-the-shard.md), most of what it reacts to there seems to be noise, and the change of load that the move itself brings. It stays because of the cases that it was made for: an overloaded donor, a server with no spare core, and a crowded
machine. Those have not yet had three paired runs. The next design to try is a floor under the rate that follows from the share of the shard's time that bulk slices really take.

Between machines only the first version was run: six servers of four cores, two moves a row. It gave 39 to 89 MB/s on a link of 205, with the moving slots at 0.98 to 1.39, but the steady p99 was 16 to 62 ms, and a host was taking a quarter of the generator's CPU.
