# Bulk data goes by slots, through the log

An import ran at 81,000 records a second, so 3 billion would take ten hours, and it raised the p99 of auctions by up to 8.8 times. Each command was a request
and a log entry of its own. Records were gathered 8 MiB at a time, which is two or three for each slot. All shards went in lockstep, and rested for half of the time.

## The roofline

3 billion records in five minutes are 10 M a second: 21,000 for each of 480 shards. At 230 bytes, each of sixty servers takes in 115 MB/s for its three copies, a tenth of its link.
Six shards with nothing else to do load 1.9 M records a second through the log, which is 3 µs for all three copies. So the goal takes 7% of a shard.
What binds is the tool's side: 2.3 GB/s, which is several cores and more than one 10 Gbit link.

## Options

- **Hand whole slots to the members, as a move does.** Not built. It would save part of that 7%, and would need its own rules for versions, for merging with live
  writes, for disks and for the change feed. Log entries have all those, so every promise holds for loaded data with no new code in the servers.
- **A log entry that drops a slot.** Not built, for the same reason: copies that are filling, snapshots, watches and salvage all go by tombstones. A flush is the fastest tool as it is.
- **Large entries, on a lane for each shard.** Chosen.
  - `cluster/slot_queues` gathers up to 256 MiB by slot. A request is cut when it is due, as a `SLOTLOAD` or a `TRANSACT`, under `ONCE`. So `INCR` and `RPUSH` now outlast a failover too.
  - `cluster/lane_pace` has two gears, and chooses by `INFO commandstats`. Beside clients, a shard gets some 40 records each millisecond, on a batch connection.
  - A backup of N parts has every Nth slot in each, so each part has work for every server. The parts share one pace. The file format is unchanged.

## What each change gains

3 M records of about 120 bytes; six servers of one shard and the tool share eight cores of a busy machine; one run each. Millions of records a second, and for each second of the tool's CPU.

| | `SET`s | CSV | backup | restore | flush |
|---|---|---|---|---|---|
| before | 0.07; 0.19 | | 0.20; 0.89 | 0.84; 1.85 | 0.65; 3.8 |
| batches, still in lockstep | 0.15; 0.56 | | 0.34; 1.59 | 0.63; 1.77 | 0.54; 5.5 |
| and lanes (under a profiler) | 0.49; 0.48 | 0.58; 0.63 | 1.41; 1.86 | 1.41; 1.64 | 1.39; 5.7 |
| and the four below | 0.79; 1.11 | 0.85; 0.94 | 2.27; 3.31 | 1.50; 1.87 | 2.20; 8.1 |

Batches changed nothing in a backup or a flush, so their first two rows show the noise. The last four changes were timed together; these are the shares of the profile that they aimed at.
Appending to 16,384 buffers took 23 to 33%, and gave way to one log that is gathered with prefetches. Checking UTF-8 line by line took 12% of CSV.
A file of plain `SET`s now goes as records. A backup's spool is in memory up to 32 MiB, which halved its time in the kernel.

On the same cores `valkey-cli --pipe`, into one Valkey 9.1 with no replica, loads those `SET`s at 0.71 M a second, and `HSET`s at 0.43 M.
For 10,000 records it takes 0.02 s, and each of our tools 0.06 to 0.15 s: a small file has about one record for each slot, and so one for each entry.

## Against the goals

`./dev bench transfer`, on an idle machine of 32 cores: 2 M records, servers of one shard with disks, and auctions of 40 keys at 28,000 keys a second for each shard. Medians of three runs, in millions of records a second.

| | for each core of the tool | six servers | twelve | beside auctions: six | twelve | their p99, times that at rest: six | twelve |
|---|---|---|---|---|---|---|---|
| import of `SET`s | 1.77 | 1.47 | 1.75 | 0.21 | 0.39 | **10.4**, 1.15, 1.09 | 1.17, 1.13, 0.99 |
| of JSON Lines | 1.14 | 0.97 | 1.17 | | | | |
| of CSV | 0.87 | 0.78 | 0.85 | | | | |
| of `HSET`s | 0.63 | 0.60 | 0.66 | | | | |
| backup | 3.55 | 3.07 | 3.15 | 0.44 | 0.80 | 0.96, 1.00, 1.06 | 1.12, 1.05, 1.01 |
| in 4 parts | 2.34 | 6.10 | 5.78 | | | | |
| restore | 1.85 | 1.38 | 1.91 | 0.20 | 0.37 | 1.48, 1.06, 1.17 | 1.02, 1.13, 1.06 |
| in 4 parts | 1.33 | 1.87 | 2.53 | | | | |
| flush | 8.54 | 2.89 | 4.67 | | | | |

| goal | measured | what binds |
|---|---|---|
| 1 M records a second for each core | met for `SET` and JSON Lines; **missed** for CSV (0.87 M) and `HSET` (0.63 M) | libcsv goes byte by byte. A command is run once in the tool to check it, and its words are copied one by one. |
| grows with the servers, to 3 billion in five minutes on sixty | Beside auctions, twice the servers give 1.8 to 1.9 times the speed. At 31,000 a second for each of 480 shards, a restore would take 3.4 minutes, and a backup 1.6. **That is arithmetic, and was not run.** | The tool: it takes 8 parts, or 6 to 16 imports at once, and two machines' links. On an idle cluster one core already binds at twelve servers. One file is never split among threads, so 3 billion `SET`s in one take half an hour. |
| auctions within 1.5 times | met in 17 runs of 18; not measured for a flush | One run had 3.6 ms. It was the machine's first, soon after a build and the writing of the inputs. The cause was not found. |

## A second look at the slow run

Its 3.6 ms is about what [the fault of a huge page](faulting-and-freeing.md#small-pages-where-a-huge-one-would-stall-a-shard) takes where the host must supply the memory. We measured 5 ms for those on the same kind of machine, and 0.2 ms for memory that had been used.
Moves get small pages there, and imports do not. But the guess is **not confirmed**. A first run on a fresh machine, with used memory held aside until faults were slow, gave 1.28, 1.18 and 1.28 times for restore, backup and import; the next run gave 1.27, 1.01 and 1.34.
The benchmark's earlier phases may have left it enough used memory. So the goal is met in 23 runs of 24, and the cause of the other is still unknown.

Giving imports the small pages too takes three lines (22abb98e). With no slow run to try it on, it was taken out again.

A flush still goes key by key, at 8 M keys a second for each core of the tool. Dropping a slot needs a new kind of entry that fills, snapshots, watches, salvage, the disks and the feed all understand, and so a new format of the files.
