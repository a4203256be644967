# What a miss costs the new owner

**Problem.** With a stock client, the moving slots' p99 in a move was 2.0 times the steady one with uniform keys, and 2.5 under auctions. The goal is 1.5.
[An earlier trace](only-when-idle.md) blamed the work of priority pulls.

Everything here is from a 32-core virtual machine (Intel Xeon), with five servers of two shards and a spare core. **Its host was often busy.** One shard would
take a third longer than its neighbour for the same requests, for seconds; saturation under auctions was measured at 1.68, 2.24 and 2.44 M keys a second, on
different commits; and some runs stopped altogether for 20 ms to 2 s.

## Comparing variants inside one move

Runs cannot be compared on such a machine, so a throwaway build switched variant every 23 ms, by the clock that all processes share, and the samples were sorted
afterwards by when they were due. One run then compares up to eight variants under the same noise. It fails once a shard is overloaded, since a backlog outlives its variant.

p99 of the moving slots' reads under auctions, in µs, in the first half or so of each move. Each row is one run.

| tried | without | with | |
|---|---|---|---|
| **every shard stays awake**, not only the donors | 406 | 306 | kept, for the filler's peers (dcfd52e) |
| **a pause between empty polls** | 406; 306 | 379; 284 | kept, though it is within the noise |
| **no background work in a busy spell** | 899 | 767 | kept as a 64th instead of a 16th (dcfd52e) |
| **not storing a key at its first miss** | 1,232 | 993, 1,058 | kept (ece3607) |
| sending a pull to a backup that is getting entries in the same turn (a12a611) | 855; 360 | 899; 406 | removed (c62472d): it saved 1.4 of 52 sends to peers a millisecond |
| a batch of pulls in every turn; half as many | 406 | 389; 365 | no difference |
| answering and resuming pulls before reading clients (97th percentile) | 1,054 | 1,056 | no difference |

## What we learned

**Half of saturation is not half busy.** The source's shards were about 75% busy before the move: at saturation one `send` to a peer carries many writes, and at
half of it hardly more than one. A turn costs a send and a receive for each peer, so turns lengthen steeply with whatever is added, and a miss waits through two
or three of them. That is why a few percent of CPU matter, and why no reordering inside a turn did.

**The sender pays for a wake-up.** 9% of the target's time was in waking the readers of its sockets. Its donors were awake, but it also replicates its other
tablets, and backs up others'. Now any shard that hears from a filler polls for 3 ms, and the target's time in sending fell from 44% to 39% with all awake.
The price is that more cores spin during a move or a repair. It also speeds requests that have nothing to do with the move, which flatters the ratios for all keys.

**A miss cost about 3 µs here, and no part of it was large.** Held requests were in two trees, and a miss made several allocations. Now there is one hash table,
a search for time-outs when one may be due, and keys and arguments are kept inline (36ebcfa, a12a611). That left about 2 µs. The largest part was storing the
record: cold memory, and a small index that grows in steps, for a key that the sweep will bring anyway.

So a record that one read has asked for is a *glimpse*: reads see it until the end of the turn, and then it is dropped. It is stored if the key is missed again while a table of 65,536
recent misses remembers it, if the command writes or lacks several keys, if it is large, or if the fill is capped. The target went from 82% busy to 78 to 80%. The price is that a warm
key is pulled twice instead of once.

## The result

Before (6d0befb) and after (ece3607, which also has other work on the request path), in turn. Four moves of 300 MB a run; ratios of p99, pooled / median move.
Every run of the comparison is here; three pairs under auctions had `--touch-memory`. A star marks one that had stalls of 20 ms or more, or a steady p99 over 1 ms.

| auctions, 850,000 keys/s | moving slots | whole auctions | MB/s |
|---|---|---|---|
| before | 1.43 / 1.30, 1.72 / 1.68, 1.94 / 2.13, 1.73 / 1.49 | 1.49, 1.76, 2.06, 1.72 | 214, 157, 379, 221 |
| after | 1.08 / 1.11, 1.24 / 1.23, 1.27 / 1.34, 1.16 / 1.24 | 0.95, 1.31, 1.31, 1.10 | 276, 401, 319, 313 |
| before* | 6.5 / 1.84, 93 / 27, 33 / 24, 30 / 4.4 | 17, 41, 30, 27 | 127, 215, 130, 165 |
| after* | 7.5 / 1.26, 0.05 / 1.06, 1.13 / 0.53, 13 / 1.24 | 6.0, 1.8, 1.2, 12 | 237, 199, 394, 299 |

| uniform keys, 380,000 a second | moving slots | all | MB/s |
|---|---|---|---|
| before | 1.77 / 1.54, 0.80 / 1.29, 1.39 / 1.47 | 1.37, 0.89, 1.78 | 303, 289, 311 |
| after | 1.19 / 1.19, 1.46 / 1.17, 1.43 / 1.39 | 1.07, 1.04, 1.06 | 340, 349, 341 |

380,000 is half of a saturation measured on the way. 850,000 is half of the first one measured, and the request path has since become faster. **At half of the
saturation that it measured itself, 1,221,000 keys a second, a run of the new code still missed**: 1.91 on the moving slots and 1.99 for whole auctions, at 110 MB/s.
Runs of the steps in between gave 2.3 at 950,000, and 2.6 and 4.1 at about 1,100,000.
Whatever raises saturation by batching better raises the offered load more than it frees the shard at half of it.

Pulls over a 1 ms round trip took 3,379 messages a second for 48,703 keys, as before.

## Letting the owner fill first

With `--new-backups` three members pull from the same donors, and only the owner's gaps hold requests up. So we had the backups wait until it was complete (7123df2; undone in 14c9e5a).

It looked like a cure. In turn, at 350,000 uniform keys a second, the moving slots' ratio went from 1.42 and 1.50 to 0.85 and 0.80. **But that was dilution.** The move took nearly twice as long, its second half has no misses, and
the owner pulled as many keys as before, so it was complete no sooner. At 480,000 two more pairs gave 7.2 and 8.2 against 8.7 and 1.3, the last overloaded when steady too.

So a throwaway build changed its rule every second move, and we also looked at just the first second of each. Eight moves of 400 MB for each row; µs, of the moving slots:

| | seconds a move | steady p99 | p99: best / median / worst move | p99 of the median tenth in the first second |
|---|---|---|---|---|
| uniform, 420,000 a second: together | 2.0 | 562 | 488 / 1,612 / 11,539 | 756 |
| the owner first | 2.9 | 627 | 352 / 1,252 / 10,090 | 717 |
| auctions, 850,000: together | 2.0 | 669 | 552 / 650 / 1,050 | 631 |
| the owner first | 2.9 | 615 | 587 / 670 / 824 | 691 |

Moves are 45% longer, and requests no quicker. Here each filler is limited by its own page faults, not by the donors; where the donors' links are the limit it might pay, and we have not tried that. It would also have needed a time limit: the backups learn
from the map that the owner is complete, and an owner that the coordinator cannot hear never says so.

## Not built, or not cured

- **Leaving a pipeline unparsed until its keys have come** would spare the first run and the held request, which we put at 1% of the shard. It would also stop
  a connection's later misses from being pulled meanwhile.
- **A hot set sent with the ownership** helps only skewed keys, and Zipf gave 0.77 on the moving slots at 230,000 keys a second (one run, before glimpses).
- **The first milliseconds** took 0.7 ms at worst in one traced handover and 4.4 ms in another, where the delay began before the target had a part in it. We did not find why.
- **No spare core, on memory that the host has never supplied**, gives a p99 of 5 to 6 ms, about 30 times the steady one, before and after (uniform keys, 350,000 a second;
  a further run gave 4.9 times). The trace has single gaps of 4 to 7 ms in the target's turns, which we take to be the pager's fault of one huge page. With `--touch-memory` it was 1.65.
