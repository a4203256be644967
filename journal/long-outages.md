# Where long outages come from

**Problem.** Two results were too close to the 2 s bound to leave alone. In half an hour of faults on separate machines, `gimbal check`
once measured 1,961 ms without a write. And simulator seed 36635 had missed the bound, because a move began across a cut that nobody had
noticed. The simulator only said whether service was back in time, so nothing showed how close other seeds came.

## The 1,961 ms was most likely the meter

The history was not kept, but the logs and the verdict were.

- It was one range of 256 slots out of 64. Its neighbours showed 813 and 633 ms, and its own reads 550 ms. Eight other ranges showed
  1,179 to 1,581 ms for writes, scattered over the slots; no range showed more than 886 ms for reads.
- In the servers' logs, the longest time from proposal to start in that range is 0.55 s, with one exception that covers only a quarter
  of it: a merge whose owner the coordinator could not hear, and which it proposed again after 3 s. A success anywhere ends a range's outage.
- A range got about four writes a second. The meter takes a write that a cut-off owner holds for 1.5 s as a sign of an outage for that long,
  and goes on counting if the next write comes within 0.5 s more. So two requests can make "an outage" of just under 2 s, whenever the
  range happens to get no other write. That run had 1,754 `UNCERTAIN` replies.

That is an inference, not a proof. The meter stays as it is, since it errs on the strict side; but a verdict now says when each outage
began and how many requests show it, and `TellsWhenAnOutageRestsOnFewRequests` makes one of 1,903 ms from two.

## Asking the shards instead

The simulator's traffic is sparser still, and more requests would change every seed. So it looks every 10 ms at whether each tablet has a
started owner that reaches all its members, and prints the longest outages of a campaign. Reading those traces showed waits that ran one
after another and need not:

1. **A promise was counted from the choice of log, not from the seal.** A new owner waited about 230 ms to find the old one silent, and then the
   whole 420 ms of its promises. It now counts them down meanwhile. A move across an unnoticed cut went from 640-650 ms to 420-440.
2. **A member that could send but not hear went on being given promises**, until its links were blamed after about 440 ms; then came
   the 420. A silent peer now gets none: from 850-860 ms to at most 680.
3. **A target that heard no old member sealed them all the same**, for a stall of 500-530 ms. It now waits for one to answer a ping, so the old
   epoch serves until the coordinator has chosen another owner. This helps only when whole tablets move: the first form of its story failed,
   because the handover of a remainder seals the whole old tablet.

| `swarm` seeds 1-3,000, from the last fault | median | p90 | p99 | longest |
|---|---|---|---|---|
| before | 420 ms | 660 | 970 | 1,190 |
| with 1 and 3 | 420 | 560 | 890 | 1,220 |
| with all three | 420 | 540 | 720 | 1,190 |

The longest (seed 1369) has a coordinator that no server hears; its standby takes over 1.15 s after the cut. That chain is untouched.

**The margin has since been spent.** The coordinator now gives silence a second longer once it has seen a silence end, and the swarm's faults
often show it one. At `5119f76`, seeds 1 to 35,000 all pass, with the same median but a p99 of about 1,320 ms. At least six were still out at 1,700 ms,
where the watch ends (439, 21663, 23579, 25412, 27133, 31987), and served only in the last 300 ms of the bound.
[A shorter grace](sitting-out-silences.md) has won most of it back: a p99 of 770 ms in 3,000 seeds.

**Not done.** A move across an unnoticed cut still stalls for one promise, as a failover does. The first idea, that the new owner should also
reach every old member before it seals, only postpones that: the old owner goes on renewing its promises until the backups are sealed.
Removing it takes seals that are relayed by another member, which is a new message and was not tried. The balancer's wait after a repair stays,
and now also notices a repair that begins and ends between two of its rounds.
