# A move chooses its way

The predictions and corrections are superseded by [moving in waves](moving-in-waves.md). The three ways remain.

**Problem.** Ownership first makes a stock client's reads wait for a second hop, and makes the target do that hop's work. With a loaded
target, or between machines, that broke the bound of 1.5 ([what a miss costs](the-cost-of-a-miss.md), [earlier-runs-at-scale.md](earlier-runs-at-scale.md)).
Copying first avoided it, but left an overloaded source overloaded. The operator had to guess, and the balancer had a rule of its own.
[The manual](../docs/operations.md#moves) describes what is done now.

## The mechanism

A way is only a choice of owner and of which earlier members stay, so a change of way is an ordinary proposal. It needed no new message
between servers and no new safety rule.

- **The state is the map and one note.** `Tablet` cannot gain fields without breaking a rolling upgrade, but `next_members` already names
  where a move ends. So an older coordinator finishes a move that it cannot steer.
- **The source leaves the log with the first two ways.** Keeping it would make every change free, but would add a fourth member to every
  write, and would not relieve the source of its writes. It can catch up on what it missed, as [a returning server](coming-back.md) does.
  We did not measure the other option.
- **Cancelling is a move back**, with the same code, and so needs nothing from the target.
- **With `--new-backups` the old backups stay until the end.** Otherwise no member is complete, so Gimbal's client has nowhere to read and the
  move has nothing to fall back on. A forced move under stock clients leaves them out, as before.
- **Shards time their requests together and only count them by tablet.** A histogram for each tablet would cost the request path more,
  and all requests wait in the same queue.

## What was measured

One run on a quiet machine of 32 cores (AMD EPYC), of af35942 with the figures behind each choice printed: six servers of two shards,
30 M records, auctions from stock clients. It has **one or two moves for each row**, so it shows large effects only. The flow
controller then held most loaded moves to under 100 MB/s.

| emergency | the range's p99 recovered after | its peak, over that at the command | MB/s |
|---|---|---|---|
| `--ownership-first` | 18 s | 4.69 | 30 |
| `--through-backups` | 0.15 s | 1.05 | 575 |
| the first version of the choice | 0.20 s | 1.60 | 247 |

| one shard, inside the server | its load | p99 of its reads, µs |
|---|---|---|
| nearly idle | 15 to 18% | 73 to 88 |
| half a share, at half of the cluster's saturation | 70 to 75% | 177, 210 |
| one share | 84 to 85% | 468 to 1,472 |
| one and a half shares | 95 to 97% | 1,774, 2,911 |
| overloaded | 98% | 49,000 |

## Wrong guesses in the first version

It took 4 of 8 tablets ownership first for relief, and ended a move to a loaded target at 2.03 times the reference.

1. **"A shard that is 95% busy is saturated."** That is the source of an ordinary relief at half load: a busy shard batches, so its load
   creeps towards 100% long before it falls behind. A shard now counts as overloaded only if its median read queues too.
2. **"Loads add up."** They predicted 101 to 121% where 89 to 96% was then measured, misses included. Spare time now shrinks exponentially
   with what is added, by a constant that was fitted to three cases; on a nearly idle shard the sum was about right (64% and 69%), and is kept.
   That p99 grows as the inverse of the spare time did hold roughly, as the table shows.
3. **"A miss costs a round trip."** Under load the round trip (100 to 400 µs) matters less than the target's work for it: a loaded target went to 96% and
   19 ms. The prediction now counts a miss as a second request.
4. **"An idle target can take an emergency."** The prediction chose ownership first for two of four tablets, and they were corrected
   within 0.2 s, but the peak shows it. An overloaded source now hands over to its backups without a prediction.
5. **"Three bad reports in a row mean a bad way."** The p99 of 50 ms varied fourfold within one move that kept the bound on the whole, and
   half of the tablets in a relief changed their way for nothing. A change now needs more evidence, and the pooled p99 over the bound too.

## The revised rules, measured

One run of three moves a row, on a quiet machine. With a median of 1 ms as the sign of overload, an ordinary relief under auctions still sent 4 to 7 tablets of 12 through the backups, because its source's median was that high. With 3 ms (8343afc), all 12 went ownership first,
at 1.30 times the reference, and so did all those under Gimbal's client. For a loaded target 8 and 10 of 12 ended as copy first, at 1.13 and 0.72. Three or four in each of those runs began as ownership first, so the prediction is still too hopeful there.
An emergency (23c8ea8, two moves) went through the backups. The range's p99 first came within 1.5 times its final value after 0.25 s, but stayed there only after 2.0 and 2.8 s.

The choice between machines has not been measured, nor what a change of way costs a thousand clients with maps of their own.
