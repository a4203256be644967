# What delays requests in a move

**Problem.** Some moves read 2 to 5 times the p99 at rest, and we had only guessed why. Commit 952b5de3 traces each auction, each seal, and each slice or message that takes a shard over 60 µs.

One run each of `short` and `short/busy=90`, on a quiet machine, on top of b29995dd. They read 437 MB/s at 1.23, and 280 at 1.28. A cell is the share of auctions beyond the p99 at rest, and their own p99 in µs.

| | 60% busy | 90% busy |
|---|---|---|
| at rest | 1.0%; 419 | 1.0%; 1,013 |
| shams | 1.4%; 445 | 1.0%; 1,028 |
| from 1 ms before a seal to 2 ms after | **19%; 905** | **27%; 2,432** |
| the next 4 ms | 4.8%; 574 | 7.3%; 1,949 |
| while only data flows | 1.4%; 444 | 2.0%; 1,177 |
| freeing | 1.1%; 424 | 0.8%; 944 |

- **At 60% busy the handovers bind.** They are 6% of a move's time, and have three fifths of its extra late auctions. The data reads as a sham does. So building indexes off the shards, which is still not done, would gain little at this speed.
  Small tablets and drains are [slowed only to spread their handovers](the-tail-sets-the-pace.md#handovers-came-too-often). Adding a filling member without a seal [would gain little](sparing-the-owner.md#what-binds-the-goals).
- **At 90% the data has three fifths.** Its slices are short: about 26 a second passed 60 µs, and the longest took 343.
- **Freeing did no harm**, and no turn in a move took over 1.3 ms.
- **The worst moves are still not explained.** These runs' worst read 1.4 and 1.8. An untraced run just before them, the machine's first, had one of 4.6 and pooled 1.91, with shams that pooled 1.33.
  The host took 0.3% of the CPU time in it, and none in the traced runs.
