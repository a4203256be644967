# Pace by spare time

**Problem.** [The flow controller](one-flow-controller.md) steered a rate by each shard's p99, paused four times a second to learn what is normal, and held a move to 32 MB/s a shard. It had 48 constants.
A move under load ran at 39 to 50 MB/s, and still passed 1.5 times the steady p99: most of the harm came from misses, and the ceiling made those last twenty times as long.

**Decision.** Two limits that look at no request, with 13 constants between them.

## Time

The scheduler gives bulk slices the square of the shard's spare time, as measured over 2 ms. The floor is 1/32, and 1/8 for a repair. A target that merges slowly renews its pulls slowly, and a donor that answers slowly gets fewer pulls, so nothing is sent about load.

A prototype had a gate instead: no bulk slice above 90% load. Into a shard that was 96% busy it fell to 39 MB/s, and just under the gate it takes all idle time. The square has no edge, and a share of time needs no case for tiny records or for a server with no spare core, as a rate in bytes would.

## The link

`LinkWindow` keeps the probes. The old rule compared their median with probes taken in pauses, so each fill began with 8 ms in which reads missed and no data came. The new one needs no pause: a round of five probes is late if its quickest was slower than the slowest of the best recent round.
Shards report how late their timers fire, and that one figure replaces the flags for "overloaded" and "throttled" and the window's separate floor.

| tried | result in `link_window_test` |
|---|---|
| count probes that were sent before the window last grew, and cut for pulls that wait 200 ms and the shards' lag | a queue of 300 ms between throttled shards |
| triple the window in each round at the start | a mean queue of 764 µs behind a slow peer, where 500 is allowed |
| forget the good rounds whenever the window is at its floor | two shards took each other's queue for normal, [for the third time](pacing.md#shards-that-taught-each-other): 2 ms. Now only a delay of over 2 ms is learnt so |

Moves between servers that stop for 135 ms at a time now end; that was a known issue. Two stories had passed thanks to the old pauses. A replaced filler pulled between the map and its seal, and now waits.
After 5 s of lost chunks the next pull came 4.3 s later, where it had come within 60 ms by luck; the timeout now grows by half, and no longer doubles.

## What it gained by itself

`./dev bench move short/mb=200`, on a quiet machine of 32 AMD cores: six servers of two shards, whole moves with no waves, one run of 15 to 23 moves. Pooled ratios of all requests, moving slots, writes and auctions.

| | hottest shard, % busy | MB/s | pooled | median period |
|---|---|---|---|---|
| the move chooses its way | 58 | 976 | 1.13, 1.30, 1.25, 1.71 | 1.32 |
| the same | 76 | 996 | 1.37, 1.73, 1.47, 1.68 | 1.58 |
| copy first | 60 | 1,134 | 1.17, 1.43, 1.39, 1.66 | 1.30 |
| copy first, with disks | 60 | 531 | 1.18, 1.29, 1.24, 1.35 | 1.26 |

So it is twenty times as fast, and by itself does not keep the bound.

For comparison, an outside review had 60206d1 at 39 to 50 MB/s with the moving slots at 0.99 to 1.53, and a507efa at 531 to 688 MB/s with 1.39 to 1.76. That was another generator, so only the speeds compare.
With [waves](moving-in-waves.md), at 60% busy, 1 GB moved at 1,266 MB/s and 1.47, and 100 MB copied first at 1,100 MB/s and 1.38. **The goal of 1.2 is missed**, also where nothing misses.

The runs below are from ten cores of a busy machine, with four servers of one shard and moves of 150 to 500 MB. Each figure is one run, and most runs' shams were outside 1.1, so they show large effects only.

## Crowded CPUs

With no ceiling, [an old problem](crowded-machines.md) came back. Unpinned relays and pagers were woken on the CPUs of shards and clients, and kept them for whole time slices.

| unpinned, 150,000 keys a second | worst pooled ratio | MB/s |
|---|---|---|
| as it was | 3.5, 4.2; 1.5 in a run whose steady p99 was already 2 ms | 769 to 1,275 |
| the relay yields after each turn | 4.3 | 1,350 |
| nice 10 | 3.1 | 1,186 |
| time slices of 0.1 ms; of 10 ms, with yielding | 14; 4.4 | 1,407; 1,218 |
| the idle class | 1.5, 1.1 | 1,167, 979 |
| shards that wait for a CPU step the relay themselves | 1.9, 2.2 | 739, 685 |
| the same, with the share capped at 12% | 0.98 | 334 |

The idle class was best, but [a killed process cannot end](faulting-and-freeing.md#idle-threads-and-a-killed-process) while such a thread starves. So a crowded server now acts as one with no spare core, and counts half of its spare time, which at that load is a share of 8%.

## What is left on the shards

A profile gave, for each GB moved: 115 ms on the target's shard, 117 ms on the three donors' together, and 1.6 s on the relays. Building the index was about half of the target's part, and much of the rest was paid for each chunk.

| the share capped at 3%, as on a shard that is 90% busy | MB/s for one shard |
|---|---|
| chunks of 128 KiB | 304 |
| the relay polls for 5 ms, so that shards seldom wake it | 312 |
| that, and a window of 1 MiB, to stay in the cache | 301 |
| that polling, and **chunks of 256 KiB** | 434 |

Only the larger chunks were kept. Stores and prefetches that bypass the cache showed no gain: p99 inside the servers rose 1.30 and 1.31 times with them, and 1.27 and 1.19 without.

**Not built: indexes made on other threads, and export by the relay.** We expected the shard's time to be most of the harm. But halving the speed by capping the share at 7% left the median period at 1.25 to 1.28, against 1.24 to 1.74.
So at 60% busy we expect little from them. They would raise the speed into a nearly full shard, and with tiny records.

Freeing at the source and saving at the target now count as bulk work, the pager is told of the next wave, and listing a record has one branch less. None of those has been measured by itself.
Still unexplained are single moves that read 4 to 11 times, and a p99 of some milliseconds at rest in the first run on a fresh machine.
Six moves of 50 MB with `--ownership-first` read 0.99 on a crowded machine. Its p99 at rest was 6 ms, which would hide the effect, so that run refutes nothing.

## Other workloads

One run of 10 s each on a machine of 32 cores, with six servers of two shards and moves of 90 to 400 MB, which copy first. Its host took CPU time, and a run whose shams are outside 1.1 is void. This is every run.

| case | % busy | MB/s | worst pooled ratio | % stolen | |
|---|---|---|---|---|---|
| auctions, the first run on the machine | 66 | 455 | 2.29 | 0.4 | its shams pooled 3.0 |
| the share capped at 4% | 72 | 427 | 3.78 | 6.4 | void |
| 16 waves | 69 | 432 | 7.79 | 2.5 | void |
| chunks of 128 KiB | 68 | 898 | 6.47 | 3.5 | void |
| 1.3 M keys a second | 94 | 380 | 2.32 | 3.3 | void |
| disks | 71 | 572 | 2.00 | 4.2 | void |
| Gimbal's client | 64 | 1,207 | 2.37 | 1.3 | void |
| TLS | 88 | 508 | 2.16 | 1.3 | void |
| tiny records | 60 | 596 | 1.42 | 0.2 | |
| large records | 59 | 1,504 | 1.34 | 0.5 | |
| deletion and expiry | 61 | 1,426 | 1.36 | 0.3 | |
| cold memory | 67 | 523 | 0.90 | 0.2 | |
| no spare core | 70 | 128 | 1.16 | 0.3 | void |
| unpinned | 67 | **72** | 1.56 | 0.3 | void |
| unpinned, never counted as crowded | 70 | 929 | 1.26 | 0.1 | void |

**Wrong guess: a shard that has stopped polling is crowded.** That takes one spell of 15 ms and lasts for 10 s, and the last two rows show its price. A shard now counts as crowded only if it still waits once it has stopped polling, and for 2 s.

## The rules in 0.4.0

### Pace

A move goes as fast as spare time and the links allow. All the moves, drains and repairs through a shard share these limits:

- **Time.** Bulk data gets a share of each shard's time, by the table below. Freeing the source's copy and saving the target's count too.
- **The link.** Each donor keeps a pace, in bytes a second, for each server that it sends to. It cuts that to 0.8 of what arrives when all round trips of a spell meet a queue, and raises it again over some seconds.
  So a move or a repair uses most of a link, also of a noisy one, and leaves no standing queue. It finds a link's speed by filling it for moments. Where round trips are steadily under 0.3 ms, a server with a spare core looks for a queue about every millisecond.
  On a slow link, a short move [still misses the bound](../docs/known-issues.md).
  [The journal](a-pace-for-each-link.md) has the rule, and [the rules](earlier-runs-at-scale.md#copying-among-21-servers) the figures between machines.

| work | its share of a shard's time | at least |
|---|---|---|
| a move or a repair; freeing the source's copy; saving the target's | the square of the spare time: 16% of a shard that is 60% busy | 3% |
| the repair of a tablet that has only one copy | all the spare time | 6 to 12% |

Time in which other threads have the shard's CPU is not spare. A shard with requests that waits for its CPU for a quarter of the time gives only the least share.

A whole copy moves as its slots' segments, and needs little of that share. A server's spare core sends them, checks them, and builds each slot's index; a shard only pins, lends and adopts.
So the speed is usually that of the target's spare core. A server with none, or whose shards compete for their CPUs, does that work within the shards' share.
One with under a sixteenth of its memory to spare merges the records one by one, which is slower but needs no room beyond the copy's own. [The journal](slots-move-as-segments.md) has the reasons.

On a virtual machine, memory that was never touched can hold a move to a fifth of that speed. So a server with `--cpus` and a spare core that joins a running cluster makes 45% of its `--memory` resident while it waits for its first tablet.

`--max-rate` can only lower the pace. It gives way:

- while the source, or another server that holds one of the copies, is down; or a drain or a stopping server waits for the tablet;
- while [the tombstones of deleted and expired keys](bugs/bug-a-capped-move-filled-its-target-with-tombstones.md) are filling a new member that has under an eighth of its memory left.
  If they are in the slot that is being pulled, it gives way as soon as that member has less room than the move has yet to bring;
- while [a script](../docs/commands.md#lua-scripts) that has missed 32 keys in a row is waiting.

The cap counts all that is copied, and the progress only keys and values, so a capped move can look slower than its cap. The rest is headers, deletions and the last minute's `ONCE` outcomes.
At 2 MiB/s and 40,000 writes a second, progress showed 1.85 MiB/s with plain writes and 1.11 with `ONCE`.

### The pace of repairs

A tablet with one complete copy goes first. Its two new members begin at opposite ends, and ask each other first for every slot. So the survivor sends only about a tenth of the bytes twice, however unequal their speeds. Other tablets avoid that server as a donor meanwhile.
The fillers get portions of an eighth of a server's data in turn, so an empty server takes no more than others.
Each slot comes from the donor that has the fewest pulls waiting, so a slow one gives less.
Once half of a repair's fillers have finished, a large copy that is under way but not a third done after 5 s goes to another server.
