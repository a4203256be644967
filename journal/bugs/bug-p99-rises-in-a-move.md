# p99 in a move can exceed 1.5 times its steady value

- Row: P1
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: at 60% busy, 500 MB move at 250 MB/s, where they moved at 877; 100 MB take 2 s, where they took 0.25; 10 GB move at 321 MB/s, where 8.2 GB moved at 393. At 90%, 131 MB/s against 229. Sources free their memory later, which was not measured

**Single moves** of 2 to 11 times came from shards that lost their CPU for milliseconds, often as they woke the relay or the pager, in moves so short that one stall decided the p99.
On a core of their own those threads now look for work themselves. Among requests a move gets a quarter of its former share, in single slices, and an operator's tablet is spread over up to 2 s.
[Each move by itself](../each-move-by-itself.md) has the traces, what failed and every run. Three moves of 10 GB kept the bound, and 34 of 35 at 60% busy. **It stays open:** the one that missed was its cluster's first, and at 90% 7 of 32 missed.

`Scheduler.UnhurriedBulkData*`, `BulkRelay.NeedNotBeWokenAfterAGapInAMove` and `LeastFillTime.AStallOfTenMillisecondsIsUnderAHundredthOfAnOperatorsMove` fail without the fix. The pager's part has no test of its own.

The rest of this entry describes the first attempt, a ceiling, which [pacing by spare time](../pace-by-spare-time.md) replaced.

Under a stock client's auctions at half load, the review saw that in 8 of 12 default moves, with ratios of up to 2.85. With `--max-rate 30M` none of 8 moves missed,
and with `--copy-first` as well 4 of 8 did.

## The cause and the fix

The flow controller began at 200 MB/s for each shard, had no ceiling, and settled where two periods in five missed its target. It sees only its own shard's requests, and
counts a period with a long stall as one miss, so it cannot see all the harm that the data does. We did not find out which harm mattered in the review's runs.

A move now starts at 32 MB/s and never passes that, on a shard that has had a request in the last second. It is still steered below that, down to the old floor of 8 MB/s, so it always ends.
A repair's rate and floor are as they were, and so is a move's on shards without requests. The figure of 32 is a little under what each target shard got in the review's capped runs.

`FlowController.HoldsAMoveUnderItsCeilingFromTheStartButNotARepair` and `KeepsP99InAMoveWhoseDataCausesRareStalls` fail without the fix. Five older unit tests demanded speeds of a move that are now above the ceiling.
They demand those speeds of a repair, and of a move half of what the ceiling allows.

## Where it stands

| case | moves within 1.5 | sham moves within 1.5 | verdict |
|---|---|---|---|
| relief at 50%, auctions | 9 of 10 | 7 of 10 | nine of ten, but more sham moves failed than real ones |
| relief at 75%, auctions | 7 of 9; the tenth did not fit in the time | 3 of 9 | undecided |
| relief at 50%, uniform keys | 8 of 10 | 5 of 10 | undecided |
| loaded target at 50%, uniform keys | 8 of 10 over the final layout's p99; 4 of 10 over the p99 before | 9 of 10 | missed over either alone; all ten are within 1.5 of the higher of the two |

So **the bound is not shown to hold**, and this stays a known issue. With no move at all, p99 before a relief often differs by more than 1.5 times from one stretch to the next.
A relief also takes load off the source, which a sham does not, so the comparison flatters the moves. The worst second of most moves was over 1.5, as was that of most shams.
The old pace was not measured beside the new on these machines, except in the trial below.

Also left as they were:

- In all five reliefs that missed, a part of the range had changed its way to `through-backups`. We do not know whether that is the cause or only the reaction.
- The choice of a way still assumes 200 MB/s when it asks whether a copy is too short to show in p99, which matters for ranges under about 400 KB.
- A donor that has been sent SIGTERM in a move waits for the move at this pace.

`tests/known/test_crowding.py::test_a_move_keeps_a_stock_clients_p99_within_1_5_times` is a small version, on servers that are not pinned. Before the fix, in one run on a crowded machine, four of six moves
missed, with 1.72 to 2.32. So did one of six periods with no move, with 1.99, so that script alone proves little.

## Every run

These ran on otherwise idle virtual machines of 32 AMD cores, with the review's generator as a stock client and no flags. Six servers had two pinned shards, a spare core and no disk, and held 30 M records.
Each move was about 546 MB, as four ranges at once. No answer was wrong and no request failed. We did not record CPU use or a bare stream's speed.

Each relief case used one cluster, and the range went back between moves with no load, so only the first move met cold memory. After each move came a sham of the same length, in the first layout, which only asked for the status as the real one does.
A ratio is of the p99 from the command until three complete copies, over the p99 of the 5 s before. "Freeing" is the highest of the four ratios in the next 2.5 s, and "the sham" the highest of its four. The worst second is of all requests.
With uniform keys an auction is one read. The letters are the last ways of the four ranges: `o` for ownership first, `c` for copy first and `t` for through the backups, in capitals if the move had changed to it.

**Relief at 50%, auctions:** 1,203,000 keys a second. At saturation the generator was 82% busy.

| ways | MB/s | p99 before, µs | all | moving slots | writes | auctions | worst second | freeing | late auctions before, in the move, % | the sham | its worst second |
|---|---|---|---|---|---|---|---|---|---|---|---|
| oooo | 45 | 1720 | 1.06 | 1.21 | 0.95 | 1.36 | 1.7 | 0.8 | 0.0, 0.0 | **1.56** | 2.0 |
| oooo | 44 | 1868 | 0.96 | 1.00 | 0.83 | 1.08 | 1.3 | 0.7 | 0.0, 0.0 | 1.41 | 1.8 |
| TToo | 41 | 1769 | 0.95 | 0.96 | 0.94 | 1.06 | 1.6 | 0.9 | 0.0, 0.0 | 1.19 | 1.9 |
| Tooo | 44 | 1589 | 1.09 | 1.37 | 1.00 | 1.03 | 1.7 | 0.8 | 0.0, 0.0 | 0.98 | 1.4 |
| Tooo | 43 | 1573 | 1.10 | 1.28 | 0.98 | 1.35 | 1.8 | 1.0 | 0.0, 0.0 | 0.91 | 1.8 |
| TToo | 48 | 1065 | 1.15 | 1.30 | 1.06 | 1.34 | 1.7 | 1.0 | 0.0, 0.0 | 1.06 | 1.6 |
| TTTT | 36 | 1442 | 1.10 | **1.53** | 1.01 | **1.69** | 2.5 | 1.1 | 0.0, 0.0 | **2.21** | 3.4 |
| CCTo | 40 | 1311 | 1.22 | 1.38 | 1.19 | 1.14 | 2.0 | 0.9 | 0.1, 0.0 | 1.02 | 6.0 |
| oooo | 42 | 1409 | 0.81 | 0.60 | 0.77 | 0.58 | 1.0 | 1.2 | 0.0, 0.0 | **2.27** | 3.6 |
| oooo | 33 | 967 | 1.20 | 1.08 | 1.05 | 0.99 | 1.8 | 0.9 | 0.0, 0.0 | 0.99 | 1.2 |

**Relief at 75%, auctions:** 1,794,000 keys a second. At saturation the generator was 79% busy.

| ways | MB/s | p99 before, µs | all | moving slots | writes | auctions | worst second | freeing | late auctions before, in the move, % | the sham | its worst second |
|---|---|---|---|---|---|---|---|---|---|---|---|
| oooo | 28 | 6029 | 0.83 | 0.91 | 0.81 | 0.97 | 1.1 | 0.4 | 0.0, 0.3 | **1.61** | 2.9 |
| TTcc | 34 | 3703 | 0.87 | 0.51 | 0.90 | 0.56 | 1.1 | 0.6 | 0.5, 0.0 | 0.80 | 1.3 |
| CCCT | 28 | 2195 | 1.42 | 1.22 | 1.38 | 1.21 | 2.3 | 1.2 | 0.1, 0.1 | **2.27** | 2.9 |
| CTTc | 36 | 2818 | 1.20 | 1.17 | 1.16 | 1.03 | 1.7 | 1.3 | 0.0, 0.0 | 1.12 | 1.4 |
| TTTo | 39 | 3965 | 1.47 | 1.33 | 1.43 | **2.00** | 3.2 | 0.9 | 0.1, 1.1 | 1.20 | 1.7 |
| oooo | 32 | 3867 | 0.88 | 1.04 | 0.87 | 1.04 | 1.2 | 0.9 | 0.0, 0.0 | **1.96** | 2.6 |
| CTTo | 26 | 2228 | 1.50 | **1.79** | 1.42 | 1.38 | 2.6 | 1.1 | 0.0, 0.0 | **1.67** | 3.5 |
| CCTT | 32 | 3277 | 0.81 | 0.76 | 0.82 | 0.92 | 1.5 | 0.8 | 0.0, 0.0 | **2.98** | 4.1 |
| oooo | 28 | 3539 | 1.06 | 1.28 | 1.07 | 1.04 | 1.6 | 0.9 | 0.1, 0.1 | **1.88** | 2.6 |

**Relief at 50%, uniform keys:** 422,000 keys a second. At saturation the generator was 78% busy. The host took CPU time in the first run.

| ways | MB/s | p99 before, µs | all | moving slots | writes | auctions | worst second | freeing | late auctions before, in the move, % | the sham | its worst second |
|---|---|---|---|---|---|---|---|---|---|---|---|
| oooo | 42 | 1606 | 0.58 | 0.80 | 0.66 | 0.54 | 0.9 | 0.4 | 0.0, 0.0 | **2.26** | 3.1 |
| TTTT | 48 | 541 | 1.23 | **1.52** | 1.19 | 1.30 | 1.8 | 0.8 | 0.0, 0.0 | **2.26** | 2.7 |
| TToo | 51 | 622 | 0.74 | 0.68 | 0.67 | 0.56 | 1.1 | 0.7 | 0.0, 0.0 | **2.90** | 2.6 |
| TTTT | 47 | 549 | 1.12 | 1.11 | 1.11 | 1.14 | 1.7 | 0.8 | 0.0, 0.0 | 1.06 | 1.4 |
| oooo | 46 | 508 | 0.91 | 1.00 | 0.87 | 0.95 | 1.3 | 0.6 | 0.0, 0.0 | 0.52 | 0.6 |
| TTTT | 43 | 606 | 0.79 | **1.56** | 0.78 | 0.66 | 2.5 | 0.5 | 0.0, 0.0 | 1.02 | 1.4 |
| CCco | 41 | 450 | 0.99 | 0.88 | 1.02 | 0.95 | 2.9 | 1.0 | 0.0, 0.0 | 0.95 | 1.1 |
| oooo | 41 | 352 | 1.10 | 1.29 | 1.03 | 1.11 | 1.9 | 1.1 | 0.0, 0.0 | 1.21 | 1.9 |
| oooo | 39 | 1327 | 0.41 | 0.62 | 0.47 | 0.34 | 0.8 | 0.6 | 0.0, 0.0 | **2.86** | 3.3 |
| Tcco | 39 | 295 | 1.10 | 1.14 | 1.10 | 1.15 | 1.4 | 0.8 | 0.0, 0.0 | **1.57** | 2.4 |

**The loaded target at 50%, uniform keys.** Each move had a fresh cluster. The final p99 was measured once freeing had ended, and the sham followed it in that layout. We did not compare it with a cluster that began that way.
The generator was 76 to 91% busy at saturation, so it may have been the limit. In the first run the host took so much CPU time that its figures mean nothing: 4.6% of its reads were late before the move, and 0.8% in it. In the others under 0.05% were.
The loaded target was not measured under auctions.

| thousand keys/s | ways | MB/s | p99 before, µs | the four ratios over that | worst second over that | final p99, µs | the four ratios over that | freeing over that | the sham | its worst second |
|---|---|---|---|---|---|---|---|---|---|---|
| 356 | ccco | 33 | 61866 | 0.15, 0.16, 0.19, 0.15 | 0.5 | 492 | **19.20**, **13.95**, **16.17**, **24.18** | 1.0 | 1.16 | 1.6 |
| 554 | Tccc | 38 | 778 | 0.94, 1.13, 0.96, 0.86 | 1.3 | 1245 | 0.59, 0.51, 0.64, 0.50 | **1.6** | 1.15 | 1.4 |
| 592 | ccco | 38 | 860 | 1.22, **1.59**, 1.16, 1.27 | 1.6 | 1950 | 0.54, 0.38, 0.61, 0.50 | 1.0 | 0.95 | 1.7 |
| 572 | Tccc | 38 | 950 | **2.48**, **1.75**, **2.05**, **2.85** | 3.4 | 2556 | 0.92, 0.33, 0.93, 0.91 | 0.8 | 0.92 | 1.4 |
| 573 | Tccc | 36 | 795 | 1.48, **2.85**, 1.35, **1.59** | 2.0 | 1442 | 0.82, 0.53, 0.86, 0.77 | 1.5 | 0.96 | 2.0 |
| 652 | Tccc | 33 | 1048 | 1.11, 1.49, 1.12, 1.07 | 1.5 | 7012 | 0.17, 0.12, 0.22, 0.15 | 0.3 | 0.38 | 0.5 |
| 607 | Tccc | 36 | 860 | 1.02, **1.90**, 0.99, 1.00 | 1.8 | 1737 | 0.50, 0.30, 0.60, 0.44 | 1.1 | 0.59 | 1.6 |
| 622 | Tccc | 36 | 754 | 1.20, **1.75**, 1.11, 1.18 | 1.5 | 1720 | 0.52, 0.31, 0.62, 0.46 | 0.8 | 0.65 | 1.4 |
| 569 | Cccc | 40 | 647 | 1.44, **2.56**, 1.37, **1.60** | 2.4 | 1786 | 0.52, 0.39, 0.62, 0.47 | 0.7 | 0.62 | 1.1 |
| 583 | Tccc | 43 | 729 | 1.26, 1.35, 1.10, 1.30 | 2.6 | 614 | 1.49, 1.16, 1.41, **1.71** | **3.1** | **3.00** | 4.7 |

## A trial that decided nothing

Before those runs we tried several ceilings, in a throwaway build that started a move at the floor. The host took so much CPU time in about half of the runs that the generator itself fell behind, so we chose the ceiling from the review's figures instead.
A cell gives the highest of the four ratios over the p99 before, the sham's, and MB/s.

| case | no ceiling | 48 MB/s | 24 MB/s | 12 MB/s | 24 MB/s with `--copy-first` |
|---|---|---|---|---|---|
| relief at 50%, auctions | 17; 0.36; 32 | 2.49; 1.67; 31 | 29; 1.77; 19 | 5.5; 1.87; 11 | |
| relief at 75%, auctions | 0.75; 0.49; 339 | 0.43; 1.22; 43 | 5.5; 2.11; 22 | | 2.89; 373; 19 |
| relief at 50%, uniform keys | 0.72; 0.66; 277 | | 0.76; 0.53; 36 | | |
| loaded target, uniform keys | 2.14; 1.59; 227 | | unbounded; 1.00; 10 | | |

In the last of those the p99 was already 138 ms before the move, and the generator fell 1.4 s behind. It counted 3.1 M requests as failed or wrong, and that run's summary did not tell the two apart. It gives up on a request after 10 s.
