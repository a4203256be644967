# Recoveries and rebalancing crawl on starved cores

- Row: none
- State: partly fixed
- Found by: an independent model tester
- Cost: between throttled servers a move now builds a queue on a slow link, which a tester saw peak at 86 to 316 ms on links of 8 to 16 Mbit/s, against 8 to 214 before; the effect on requests is unmeasured. In a recovery, a tablet whose decider has not finished gets its other copies after the other repairs; that is unmeasured too

These were seen under load, on a virtual machine whose cores were saturated and whose host took up to 38% of their time away. Moves and cancellations copied 15 to 150 kB/s. In four of seven recoveries of a few megabytes, at most a fifth of the tablets had three copies after 60 s.
Twice `gimbal rebalance` did not end in time on a healthy cluster, since the balancer kept planning new moves for the share of the requests.

## Moves

On servers that ran for a quarter of the time, a trace showed five to nine probes a second being given up after 100 ms, and the window at 4 KiB. The floor stood at 1 MiB, but only repairs used it.

Moves now use the floor too, under the same limits on their rate. Its rule is stricter, because a move is not worth a suspicion. It compares waits with the usual wait under a narrow window, and no longer with the longest. It rises by half of the bytes that come,
and no longer with each pull. It falls when two probes in a row take over 150 ms. Under the floor a pull is a quarter of the window, since a starved shard may send only one in a turn. A pause also ends with a period that has outlasted it; that has no test of its own.

The tests are `KeepsAUsefulPaceBetweenThrottledShards` and `BuildsNoLongQueueOnASlowLinkBetweenThrottledShards`. The story `throttled-servers-move-at-a-useful-rate` passes without the fix too, and is the control for the one below.
A floor that rose by all of the bytes, or by a fifth with each pull, built queues of 270 ms in the model.

## Recoveries

Recoveries crawled for another reason, which a trace of `tools/promises/run.py recover-cuts` on two cores showed. Pulls waited for 0.1 to 1 s, and most brought only refusals.

- A pull ended at the first slot that its donor had already refused. Requests bring their slots forward, which mixes up the queue, so many pulls asked for a single slot.
- Three pulls in four come from members that follow a decider. Those whose decider had not finished went first, since their tablets have the fewest copies.

`StartPull` now passes over refused slots, and `ChooseNextFills` puts such followers last among the repairs. `story/a-recovery-under-load-needs-few-round-trips` fails without that.
The change was left out at first, because seed 7 of `swarm-of-power-cuts` then failed. That was [a mistake of the swarm's judge](bug-a-deletion-in-a-recovery-seemed-lost.md).

## `gimbal rebalance`

Each round planned anew, by rates that uneven CPU time had changed meanwhile. Once its data is even, a rebalance now keeps the rates of that moment, for up to 30 s. That is how long the balancer may then overlook a real shift; hot keys are still relieved.
We did not hold them from the start, since copying data can take minutes. `Balance.ARebalanceEndsThoughServersAreStarvedInTurn` took 26 rounds before, and takes under 5. It was never reproduced on real processes.

## What stays open

**Recoveries.** The story counts round trips. A recovery on starved cores may still be slow, and that has no test.

It did not show in our one run: five servers shared two cores with two busy loops, and were stopped for 75 ms of every 100. Under 5,000 requests a second, a recovery of 11 MB had three copies of everything after 1.6 s. A repair was not tried.
