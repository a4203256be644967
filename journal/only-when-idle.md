# What the tail of a move was made of, and working only when idle

**Problem.** Moves were at 2 to 3 times the steady p99 on the moving slots, auctions at 7 to 10, and one move in a few at 12 or more. We blamed the
priority pull's extra hop, and had tuned against that for hours. But Gimbal's client, which has no hop, did as badly under auctions.

**What showed it.** Percentiles and profiles both average the answer away. So we recorded every turn of every shard (when it woke, and how long it
polled, sent and worked in the background) and every request's latency, grouped the slow requests into episodes, and printed for each what the shards had
been doing. One run of that found three causes, none of them the hop. It is some sixty lines, and should have been the first thing built.

The figures are single runs of four moves of 600 MB on a 32-core virtual machine, with two shards and a spare core to a server, at about half of saturation.
[earlier-benchmarks.md](earlier-benchmarks.md) has the longer runs.

| the episodes | the cause | the cure (e1ea706) |
|---|---|---|
| One background slice of 7 to 8 ms on the target, nine times in two moves, and only in those towards one of the two servers | A huge page that the host had never supplied takes that long to fault. The filler checked for 2 MiB of faulted memory, and then asked for up to 4 MiB. | The check counts what is in flight. The pager has no helpers on a single spare core, where they only delayed each other's pages. |
| 50 to 150 ms in which a target's shard was 94% busy, with no long turn | Background work got a slice in *every* turn. That added 12 to 16% to a shard that pulls had taken to 75%. | It runs only after a poll that found nothing. |
| Gimbal's client: 60 ms in which both backups served 100 requests a millisecond instead of 75, with 6,000 to 8,000 hedges | Late reads went to the other backup, which was as late. Each went on a connection of its own, so an auction's one `send` became three. | A hedge keeps its batch; none goes to a member that owes an answer as old; the credit for a burst fell from 100 to 40; only 2.5 ms of silence makes hedges free. |

| p99 over steady, moving slots | before, three runs | after |
|---|---|---|
| stock client, uniform | 2.28, 9.86, 0.98* | 1.67; 2.07 on memory that the host had not supplied |
| stock client, auctions | 3.25, 1.00*, 1.53* | 1.74 |
| Gimbal's client, auctions | 4.38, 3.96, 1.23* | 1.12 |
| MB/s in those | 207 to 397 | 189 to 275 |

\* The steady periods had a p99 of 2 to 11 ms, from the host or from one overload. A ratio alone can flatter; we now always read the steady p99 beside it.

## Idle time is nearly free, and anything else is dear

We had concluded that [a shard at half load is never idle](slices-or-threads.md), from a profile of a shard that polled. It is idle about a quarter of
the time. Work done then delays a request by the rest of one slice, however much of it there is. Work done in a busy spell lengthens the whole spell.

A shard that is never idle must still finish a repair, so background work is owed a sixteenth of the time spent on requests, collected only once
the debt passes 250 µs. A larger share shows what that kind of work costs (at 0e34535; 180,000 keys a second, or 500,000 in auctions):

| owed | uniform: ratio all / moving slots, MB/s | auctions |
|---|---|---|
| a sixteenth | 1.18 / 1.30, 408 | 1.46 / 1.60, 270 |
| a fifth | 2.38 / 3.23, 545 | 1.82 / 2.15, 414 |

It is now [a 64th](the-cost-of-a-miss.md), unless the shard has not been idle for 50 ms.

The first version forgot that a server with no spare core watches its relay's descriptor, which stays ready until it is served. Such a shard was never
idle, and moved 40 MB/s (fixed in eaa78a5).

## The rest

- **One send for a pipeline.** An auction's reads up to its first miss went out at once, and the others after the pull. A `send` is 11 µs here, and half of a
  shard's time. Ready replies now wait for the first batch of pulls, once. Replies that have waited for a peer are sent first. Neither was measured alone.
- **The first 10 ms.** Both of the target's shards stopped for 1 to 5 ms just after a handover, most often with no page fault and no context switch that the
  guest could see. We believe that the host runs the newly woken spare CPU on the same core, but cannot show it. The target now faults its first pages in
  *before* it seals (9b9dca7). The longest stall of a uniform move went from 4.3 ms to 1.7, against 2.9 and 1.6 in the controls.
- **Writes of Gimbal's client** each pulled their `ONCE` record, to learn that there was none. The client now says how far the log had come before
  its first attempt (`SINCE`, 7daa59f), and a copy that goes back that far need not ask. "This is a first attempt" would have been simpler, and is wrong:
  a first attempt can arrive after the second.

## Merging is the index, not the copy

Speed is now idle time divided by the cost of merging, which was 200 ns a record. A profile on a busy machine said that copying was most of that, so a chunk is
now copied into the log whole and indexed where it lies (d68f027). On the quiet machine it changed nothing that we could see. There, the profile was:

| of 185 ns a record | |
|---|---|
| finding, inserting, and splitting tables | 107 |
| copying; the same within 15% with `memcpy`, `rep movsb`, streaming stores or prefetching | 40 |
| hashing, parsing, accounts | 38 |

We had been about to move the copy to the relay's thread, which would have gained a fifth at best. Making a slot's tables ahead and searching once for each
record (0e34535) took the microbenchmark from 8.5 to 10.5 M records a second in large slots, and left small ones at about 10.

Both of the next steps were taken later: see [merging without reading](merging-without-reading.md).

## Why the source does not go on answering

Keeping the source as a member that answers reads would remove the hop and free the target's time for merging. But a stock client reloads its whole map on one
`MOVED`, so the source would have to forward writes too, and hide the new owner from those clients until the data has arrived. That is `--copy-first` with two
more hops for each write. It would improve the figures of the default mode by taking away what the mode is for, so we did not build it.

## From the source only, or from all donors

The source has just lost its load, and the backups have not, so the source alone might be the better donor. In turn, three times each: uniform keys from a stock client at
170,000 a second, two moves of 400 MB.

| | MB/s | p99 over steady: all | moving slots |
|---|---|---|---|
| the source only, while it answers (62c1f10) | 519, 347, 589 | 1.07, 1.89, 1.29 | 1.33, 3.65, 1.79 |
| all donors (6b79c90) | 491, 373, 585 | 1.35, 1.43, 1.28 | 1.65, 1.82, 1.58 |

A tie: the target is the limit, and a donor's idle time is free wherever it is. All donors stay, since that needs no rule and spares a source that is still busy.
