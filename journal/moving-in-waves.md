# Moving in waves

**Problem.** With ownership first, any read of the range can miss until its slot has arrived. Misses alone, with no data flowing, raised p99 by 1.3 to 1.66 times; a sixteenth
of them raised it by 1.05. [Predicting that](choosing-a-way.md) and changing the way cost 490 lines, and under load three ranges of four did not end ownership first.

**Choice.** A part of the range changes its owner just before its data comes. [The rules](#the-rules-in-040) are at the end.

| question | options | choice |
|---|---|---|
| When is the range split? | Before each wave, which gives the rest a new epoch, and so pauses the average slot eight times. Or once, which pauses it twice. | Once. |
| Where is the plan? | In the operation's record, or in the map. | In the map: a queued tablet has its `next_members`. So the census, the memory account and merging see it with no code of their own, and the target knows what comes next. |
| How are waves dealt to shards? | A wave for each shard in turn, whose pieces can never be merged. Or a stretch of the range for each shard, and a piece of each stretch in each wave. | The second. |
| What does a cancel do with waves that have arrived? | Leave them, as it leaves tablets that have. Or move them back. | Back: the tablets of a move used to end together, so a cancel undid all of it. |

## Measurements

`./dev bench move` on a quiet machine of 32 cores: six servers of two shards, no disks, stock clients, auctions. Each row is **one run**. The ratios are pooled p99s over rest, of all requests,
the moving slots, writes and whole auctions. A void run had shams beyond 1.1.

First, 14c17def with the pace of 3ff0764e: whole moves of 1 GB at 650,000 keys a second, with the hottest shard 72 to 84% busy.

| | MB/s | ratios | |
|---|---|---|---|
| ownership first, 1 wave | 701 | 1.33, 1.80, 1.43, 1.64 | void |
| 4 waves | 839 | 1.19, 1.33, 1.25, 1.39 | |
| 16 waves | 463 | 1.15, 1.27, 1.22, 1.81 | |
| 16 waves again | 585 | 1.16, 1.24, 1.18, 1.26 | void |
| 64 waves | 312 | 1.16, 1.20, 1.21, 1.29 | |
| copy first | 1,095 | 3.53, 4.42, 3.83, 3.70 | void; the host took 1.9% of the CPU time |
| a drain of 485 MB; 90% busy | 126 | 1.27, -, 1.25, 2.01 | |

Then 324de804 with the changes of 46fda112, by which the target faults the next wave's memory in.

| 60% busy, unless it says otherwise | MB/s | ratios | |
|---|---|---|---|
| 100 MB, ownership first at once | 1,089 | 1.49, 2.37, 1.52, 1.81 | 35 moves |
| 100 MB, copy first | 1,100 | 1.19, 1.38, 1.27, 1.30 | 35 moves |
| 1 GB, 16 waves | 1,266 | 1.23, 1.36, 1.29, 1.47 | |
| 1 GB, copy first | 1,287; 317 | | both void; the second was the machine's first case |
| 1 GB, 16 waves; 90% busy | 319 | 1.02, 1.16, 1.08, 1.20 | void |
| 1 GB, copy first; 90% busy | 392 | 1.02, 0.84, 1.04, 1.03 | void |
| a drain; growth | 1,321; 680 | | both void |
| a drain; 83% busy | 683 | 3.11, -, 2.79, 3.33 | the median drain 1.17, the worst of four 4.18; not traced |
| growth; 87% busy | 356 | 1.70, -, 1.51, 1.24 | void |

With ioredis, node-redis and GLIDE (`./dev bench libraries`: 60 servers, moves of 8 s, three runs of each), the medians of the nine ratios were 1.19 for 16 waves, 1.07 for 4, 1.03 for copying first, and 1.09 for shams.
Each wave is one reload of the map, so what counts is how many there are in a second.

## What follows

- **Waves work.** They take the moving slots from 1.8 to 2.4 down to 1.2 to 1.4. What is left is the data's own cost, which copying first has too.
- **A wave lasts at least half a second.** Our first size, 32 MB, gave up to 30 waves a second.
- **A smaller range cannot have sixteen such waves**, and in one wave it breaks the bound of 1.5. So it copies first if stock clients read it. The source then waits at most 4 s for relief, at full speed.
  Large ranges, idle ones, and those of Gimbal's client and the proxy pass ownership first.
- **The balancer plans again as soon as a step arrives.** At two rounds a second, a drain of small tablets mostly waited.

**Wrong guesses.** We took the overlap of waves to hide their handovers. It goes by reports that come every 100 ms, so for shorter waves it never began one early.
A wave cost about 30 ms then; with the second build, sixteen were as fast as one. The overlap first went only by bytes, and began a wave whenever the size of the one before was not yet known. It now goes by slots too.

## The rules in 0.4.0

### Waves

The range is cut into up to 16 waves, each of at least half a second: 500 MB, or less with a `--max-rate`. `--waves` gives another number. A wave changes its owner just before its data comes, so only its reads
can miss. Each wave has a piece for every shard of the target, and begins when an eighth of the one before is left. Drains and the balancer's steps move in the same way if their new owner has to fill, and otherwise in one wave. A drain begins all its tablets together, so a pause holds only their later waves. A drained backup leaves the log at once, and keeps its copy until the new one is complete.

A piece that waits for its wave is `queued`: it is served by its old members, and its state is `moving`. Its memory is set aside against other moves, but not against repairs or writes.
The pieces are merged afterwards. Each wave costs a stock client one `MOVED`.

`gimbal pause` returns when the waves that have begun have arrived, so no read misses during a pause. The next coordinator keeps the pause.

### Ways

All members share the log, so ownership can pass to any complete copy with a pause of about two round trips. A move's *way* says who owns the slots while the target fills.

| way | owner meanwhile | the source is relieved | reads wait for pulls | redirections of each client |
|---|---|---|---|---|
| the default: `ownership-first`, in waves | the target, wave by wave | wave by wave | those of stock clients, in one wave | one for each wave |
| `--ownership-first` | the target | at once | those of stock clients, in the whole range | one |
| `--through-backups` | the source's backups, which share it by their loads | at once | no | two |
| `--copy-first` | the source | at the end | no | one |

If the link between the source and the target is broken at the start, the default is to go through the backups.
A drain copies first wherever the new owner has to fill: all its tablets fill at once, so every auction would otherwise meet misses.

Only `gimbal steer` changes a way. The target keeps what it has copied;
a source that has left the log first fetches the writes that it missed, while a backup owns the slots.
