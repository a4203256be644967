# Gathering log entries on a busy shard

**Problem.** Under auctions at half of saturation, a stock client's moving slots had about twice their steady p99, and the target had no idle time to merge in. We had already
[halved the cost of a miss](the-cost-of-a-miss.md), and what was left of it had no large part.

**What showed it.** A shard with a quarter of the keys that would saturate it was 65% busy. It sent some 33 replies to clients in a millisecond, and by our count of its writes as many
messages to peers. Batches formed from whatever one turn gathered, so each turn paid a send for each backup, and the turns came as fast as that allowed. Replication so takes whatever time
the requests leave. A miss waits through two or three turns, and merging waits for an idle one.

**The idea.** Let entries wait while requests are waiting too. They still go at the first idle turn, with any other message for that peer, or after a limit.

## What was tried

Variants took turns [every 23 ms inside one run](the-cost-of-a-miss.md#comparing-variants-inside-one-move), in a throwaway build of ea6cb78, on the 32-core Intel machine. Each figure is a p99 in
the move, in µs. Compare only within one group, which is one run for each workload.

| auctions, 925,000 keys a second | moving slots | their writes | other slots' writes | whole auctions |
|---|---|---|---|---|
| send in every turn | 790 | 787 | 614 | 875 |
| entries and acknowledgements wait up to 150 µs | 713 | 761 | 604 | 801 |
| up to 300 µs | 578 | 682 | 611 | 614 |
| | | | | |
| send in every turn | 985 | 1,039 | 638 | 1,125 |
| both wait up to 450 µs | 707 | 888 | 709 | 783 |
| both, 700 µs | 656 | 876 | 849 | 691 |
| only entries, 450 µs | 655 | 767 | 600 | 715 |
| both, 450 µs, and pulls at least 80 µs apart | 747 | 935 | 696 | 937 |
| both, 450 µs, with turns half as long and pulls from the source alone | 730 | 915 | 699 | 823 |

Even the writes that wait are quicker, since the turns are shorter. **But at a light load it only costs.** With single requests, 350,000 a second, the steady p99 went from 208 µs to 232
when entries waited, and to 273 when acknowledgements did too: there the tail *is* the writes. So it needs a gate.

| the gate, with entries waiting up to 400 µs | auctions: moving slots / whole auctions | single requests, 280,000 a second: moving slots | the same, 380,000 |
|---|---|---|---|
| never gather | 672 / 765 | 215 | 287 |
| always | 541 / 573 | 279 | 290 |
| busy for over 55% of the last 2 ms | 532 / 561 | 278 | 499 |
| **for over 68%** (93d3df6 has two thirds) | 545 / 593 | 223 | 292 |

**A wrong guess.** We first gated on the length of the present busy spell, since long spells make the tail. With any threshold from 200 to 800 µs the medians were back where they began, and the tails showed no
order. The gain comes from spells that never begin.

## Old and new in turn

24c0e84 and 93d3df6, auctions at 975,000 keys a second, four moves of 400 MB a run. This is the noisier way to compare, and one pair went the other way.

| | p99 of the moving slots in the move, µs | of whole auctions | their steady p99 | MB/s |
|---|---|---|---|---|
| old | 704, 914, 713, 790 | 834, 1,009, 832, 883 | 670, 511, 570, 641 | 235, 109, 285, 99 |
| new | 935, 623, 531, 869 | 1,283, 672, 576, 928 | 523, 481, 446, 3,228 | 268, 277, 276, 139 |

**What it does not do.** An overloaded shard has long turns, and batches anyway; so this moves neither saturation nor the load at which a move overloads its target. It gains nothing for single requests.

## The rules in 0.4.0

### Batching and sizes

On a shard that is over 70% busy, or 40% if it waits for its CPU, entries and acknowledgements share one packet for each **tick** of their link, which grows with the load to 700 µs. A write then waits for two ticks at most.
It waits for none if its connection sends over 100 writes a second, or as soon as another reply depends on it.

When a shard's pings usually queue for over 0.5 ms, on the network or for a CPU, its links also get a tick of twice the excess, up to 20 ms, whatever its own load.
That holds for every entry and acknowledgement. Pings never wait.

Backups learn the commit point from the next entry, or ask for it when a read is waiting or the log has been quiet for 50 to 100 ms.

On Linux 6.15 or later, a link that is busy or has lately lost a packet repeats a lost one after about 8 ms, where TCP would wait 200. It does not while its tick is 4 ms or more.

An entry has at most 16 MiB, and an owner orders one only while less than 2 MiB is pending. A merge joins at most 16 tablets, so no
message can exceed the 1 GiB that a peer accepts. A connection sends a long message in pieces of 32 KiB, and lets pings and
acknowledgements go between them, so a slow link is not taken for a broken one.
A ping names the tablets for which it asks promises. After one that names more than 256, the pings to that peer name none until it has answered,
so pings cannot fill a link however many tablets there are.

A shard **must** heed only coordinators and the servers that its own map lists, since a clone of the cluster passes every other check. It keeps others' latest messages until a map lists them.
