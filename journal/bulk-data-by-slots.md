# Bulk data goes by slots, on a lane for each shard

0.3.0 imported 70,000 `SET`s a second, so 3 billion records would have taken twelve hours, and the auctions' p99 rose 1.8 to 2.8 times meanwhile. 30,000 counters took 17 to 23 s.
Each command was a request and a log entry of its own, and a counter waited for its own round trip. All shards went in lockstep, on one thread, and rested for half of the time.

## The limit

Three billion records in five minutes are 10 M a second: 21,000 for each of 480 shards. In a profile the servers spend 2 µs on the three copies of a loaded record, and 2.9 µs on those of an `HSET`.
So the goal takes 4 to 6% of a shard, and twelve idle shards can take about 6 M records or 4 M `HSET`s a second. The tool has to parse, sort and send them: 1.3 GB/s, which is ten cores and a 10 Gbit link.

## Options

- **Hand whole slots to the members, as a move does.** Not built. It would save part of that 6%, and need its own rules for versions, live writes and disks. Log entries have all those.
- **Large entries, on a lane for each shard.** Chosen. A file is read in pieces on several threads, and each piece is sorted by slot. A request is cut when its lane is due, and goes under `ONCE`.
  The lanes are dealt out among the threads, so no two threads press one shard.
- **The pace** has two gears, and `INFO commandstats` chooses. Beside clients a shard gets about 40 records a millisecond, on a batch connection. With none, it is kept busy.

A file of commands must stop at its first failure, though its slots go side by side:

| option | |
|---|---|
| run the commands in the tool first, on copies of their keys | It covers any command, but fetches every existing value. An earlier try reached 0.49 M `HSET`s a second for each core |
| a dry run at the servers | Not built. It cannot see past one batch of a slot, so a hot key would keep every batch short |
| **foresee the plain forms from the keys' types, as before, and follow counters too** | Chosen. For a counter it keeps only a bound on its size, which holds whatever expires. A batch is a `TRANSACT` that stops at an error, so a wrong forecast runs nothing further in that slot |

## Results

[The benchmarks](../docs/benchmarks.md#loading-and-saving) have the method and the present figures. The first quiet run took turns with 0.3.0, which had 200,000 records, in three runs each; the medians are in millions a second.

| | `SET` | `HSET` | `HINCRBY` | JSON Lines | backup | restore |
|---|---|---|---|---|---|---|
| 0.3.0 | 0.070 | 0.042 | | | 0.23 | 0.36 |
| the lanes | 2.78 | 1.95 | 2.61 | 2.60 | 2.65 | 3.41 |
| for each CPU of the tool | 1.38 | 0.80 | 1.24 | 0.75 | 2.09 | 2.45 |
| beside auctions | | 0.16 | | | 0.94 | 0.43 |

The `HSET`s went beside auctions at 13,000 a second for each shard, since each word was weighed at 64 bytes. The profile of a server suggests about 24, which gave 20,000.

| goal | in the second run | |
|---|---|---|
| twice `--pipe` into Redis 8.8 | 3.9, 4.9 and 3.9 times, for strings, hashes and counters | met; but with twelve shards and eight CPUs of the tool, against one thread and one copy |
| 1 M records a second for each CPU of the tool | 1.1 to 1.4 M; 0.81 M for `HSET`s, and 0.85 M for JSON Lines | **missed** for those two, whose files are large enough to be parsed again |
| auctions within 1.5 times their p99 | 23 events of 24 | **One had 2.78.** It was the fresh machine's first, in a run whose CPUs waited 3.9 s for the host's, against 0.2 and 0.6. The cause was not found |
| 3 billion records in five minutes on sixty servers | Beside auctions a restore grows with the servers, at 34,000 to 36,000 a second for each shard | 480 shards would take 3.1 minutes, and 5.3 for `HSET`s. **That is arithmetic.** One tool has not been seen above 4.4 M a second, which would take 11 minutes; a backup stays at 2.5 M |

In that run the backup beside auctions found the smaller set of counters, and the benchmark divided by the wrong number, so its speed is left out.

## What each later change gained

On three CPUs of a busy machine, shared with three servers; seconds of the tool's CPU unless it says otherwise.

| change | on | before | after |
|---|---|---|---|
| forms for `PFADD`, `SETBIT` and `HEXPIRE` | 10,000 `PFADD`s, wall time | 3.9 | 0.06 |
| joining a key's additions into one command | 500,000 `RPUSH`es to one list, wall time | 4.7 | 2.0, 3.2 |
| XXH3 and reserved tables in the forecast, and unchecked lengths in items | 1.5 M `HINCRBY`s | 1.41, 1.42 | 1.16, 1.20 |
| encoding a request's words by pointer, with `std::ranges::copy` | 1.5 M `HSET`s | 1.57 to 1.79 | 1.56 to 1.65: no gain, since GCC 12 made no `memcpy` of that |
| the same with `std::copy_n`, also for items | the same | 1.50 to 1.72 | 1.26 to 1.51 |
| faulting a piece's pages in with one call | the same | 1.26 to 1.51 | 1.21 to 1.41 |
| huge pages for pieces | 4.5 M `HSET`s | 4.2 to 5.2 | 4.8 to 5.1: taken out again |
| inlining simdjson's steps, and building no hash for a row that is only checked | 4.5 M JSON rows | 4.6, 4.8 | 3.2, 3.9 |

## What binds, and what is left

- **An `HSET` in the tool.** The profile is flat: reading and sorting take a third, encoding the words again 15%, the forecast 15%, sockets 15% and fresh pages 9%. Past the first 256 MiB a command is also parsed three times: to cut the file, to check it and to send it.
  The next step is to hand the client library the file's own RESP.
- **A backup or an export** is one file, written under a lock and synced at the end. Sixty servers will need it in parts.
- **A small file** has about one record for each slot, so each is a request and a log entry. 30,000 counters take 0.2 s, and 50,000 `SET`s three times as long as `--pipe` into Redis.
- **One slot** has one request in flight, so a single list grows by only 160,000 to 250,000 elements a second.
- **A command with no form**, such as `APPEND`, still takes a round trip: 2,000 to 4,500 a second. A file that alternates writes with removals of other keys goes in waves of 1,024, at 120,000 a second.
- **`import --redis`** reads its source on one thread, with seven commands for a hash: 50,000 a second. A large source [now sends a snapshot](following-redis.md).
- A flush was not timed beside auctions, since it would delete their keys.
