# One flow controller for migration

**Problem.** Nothing steered by the promise. `Pacer` held the median round trip of a probe, `Rests` slowed a filler that guessed that it lacked a core, and `Allowance` applied `--max-rate`. None of them
looked at a request, and none ran at a donor. With an overloaded source the pacer measured a "quiet" round trip of tens of milliseconds, took it for normal, and opened its window:
`--copy-first` then took p99 from 54 to 308 ms.

**What it is now.** Each shard has one `FlowController`, for all the bulk data that it pulls or sends. [Resting between pulls](resting-between-pulls.md) had shown that a window limits a link's queue and cannot limit CPU, so it has
two limits. The *window* is the old pacer's rule, which worked for links, except that it now ignores echoes from overloaded shards. The *rate* is new. Every 10 ms it compares the p99 of the shard's own requests with a target, and grows by
a fifth or falls by three tenths. `--max-rate` is the same token bucket, with a fixed rate.

## Choices

**Each shard protects its own requests.** The first design sent the donors' latencies to the filler, which would then have needed a rate for each donor, and a choice of donor by those rates. With a rate at each
end nothing is sent. A donor that suffers answers more slowly, and the filler already prefers the donor with the fewest pulls in flight.

**A verdict for each period, not a count of slow requests.** Holding the share of slow requests at 1% is exactly the promise. But one stall of a virtual machine makes half of a period's requests slow, whatever the
bulk data does, and a controller that counts them stays at its floor on a noisy host. The target is therefore the 75th percentile of the quiet periods' p99, and the steps balance when a third of the periods miss it.
The price is that a rare long stall which the data does cause is under-weighted.

**Pauses that taught each other, again.** A move that brings a shard requests raises its p99 for good, and slowing the data does not cure that. So the first version paused, and measured what is normal, whenever three periods of
five had missed the target. With one shard in the unit test's model that was fine. With four on one machine, p99 ended at 9.7 times the steady one: each shard that paused learned the harm of the other three.
[The pacer had made the same mistake](pacing.md#shards-that-taught-each-other). Now a shard pauses by itself only if it has gained requests, and otherwise only with all the others, once a second by the wall clock. The model stays under 1.4.

**Cuts that were deeper than they looked.** A cut used to start from what had flowed in the last period, and the rate grew only after a period that had used half of it. Between machines a donor's pulls come in
bursts, so most cuts were to 0.35 and few periods earned growth: sampled four times a second, the donors' rates were often at the floor of 8 MB/s on a link of 205. The unit test's model showed the same once its data came in bursts, with 14 MB/s
of the 52 on offer and no harm from them at all. The steps are now always the same, and the rate is only kept within three times the average use.
