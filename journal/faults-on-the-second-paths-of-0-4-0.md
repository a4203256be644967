# Faults on the second paths of 0.4.0

A model that wrote none of the code tried the gateway's rows, abridged handovers, the new pace of copies, the coordinator's fitness, the change feed and imports, on real processes, while they were being written (`8afa7cc7` to `ccfdb868`).
The verdicts are that model's. **It saw no lost write, no wrong answer and no crash. The 2 s were not shown:** other work filled the CPUs, and six runs of the check from outside failed on time.

## What was promised, and how it was judged

| promise | judge |
|---|---|
| Each read of an `MGET` or a pipeline is linearizable, is its own key's, and comes in order. A late key is never nil. An `MGET` of one slot is a snapshot. Key patterns hold. | Each value named its key and a count, and was compared with everything answered before the request was sent. |
| An acknowledged write survives any two crashes, applies once, and a refused one never. | A record of versioned writes, transactions and scripts at all ports; random commands beside a Valkey. |
| Copies are equal after handovers, moves and repairs, also beside 0.3.0. The cluster heals. | `gimbal compare`, `GIMBAL DIGEST` and whole scans; `healthy` within 50 or 90 s of each round of faults. |
| A dead or hung server is replaced while links are full. | The time until no tablet had it. |
| The feed has every write, in order, or reports a gap. A user gets only its own keys. | Counters had to rise by one in each line, and a copy made from the feed had to equal the cluster. |
| An import that exits with 0 has every key, and a cut-over leaves the source refusing writes. | Types, contents and deadlines, of fields too, were read from both sides. |

Four to seven servers ran in network namespaces. Random moves met kills, pauses, cuts, resets, lost packets, narrow links, old and empty disks, signals, restarts, drains, and faults of coordinators and etcd.
The gateways' clients used RESP2 and RESP3, deadlines from 1 ms, repeated keys, up to 10,000 keys in an `MGET` and values of up to 200 KB, and vanished in mid-reply.

Three faults were planted in what the judges read, and each was caught: a stale read at a gateway, a stale read in the record, and writes dropped from the feed.
The first did not fire in its first, short run, and was made more frequent.

## Runs

25 runs had 430 faults and 4,232 moves. The gateways' judge saw 2.9 M commands, 34.8 M keys and 8.6 M refusals, most of them for the short deadlines. The other judges saw 3.9 M requests, and 380,000 writes in the feed.
Every run healed and ended with equal copies. The seed fixes the faults' draws, but not the timing. Bold seeds ran on `ccfdb868`, the last program tried.

| aimed at | seeds | |
|---|---|---|
| all faults; handovers several times a second | 335411, 138911, **630371** | |
| servers of 0.3.0 coming and going | 517691, 849791, 126821, **39371** | 48 restarts |
| drains, shutdowns, and repairs from a last copy | 304511, 253571, 561101, **582941** | |
| links of 10 to 40 Mbit/s under a flood | 858641, 343631, **854681** | ten servers that died or hung were out of their tablets within 1.3 s |
| SIGTERM of one machine of three, a cut between the others, then the loss of one of those | 5231, **639341** | 13 times |
| a feed whose reader is away, or too far behind | 95951, 502841 | gaps were reported, and nothing was skipped silently |
| `import --follow` from Redis 8.8 | 76271, 260, **205301** | 8 cut-overs |
| `import --file` | 63341, **26921** | four files of commands and one RDB |
| ASan and TSan, at `cc0fbf98` | 874841, 51521 | |

One more run (192915) renamed and copied keys across a user's pattern, through moves and crashes. Its feed showed no other key.

## The check from outside

It found no wrong answer in any run. The CPUs were 97 to 100% busy in all. The load is the whole machine's, at the start, and most of it shared eight CPUs with the run.

| scenario | seed | program | load | longest outage | verdict |
|---|---|---|---|---|---|
| `expiry` | 566623 | `cc0fbf98` | 98 | 50 s | failed: not healthy after 60 s, and keys not read back |
| `drain` | 132673 | `cc0fbf98` | 140 | 70 s | failed: the drain did not end in time, and keys not read back |
| `second-crash` | 4753 | `cc0fbf98` | 179 | 50 s | failed: not healthy after 60 s, and keys not read back |
| `expiry` | 855973 | `14f685f0` | 53 | 18 s | failed on time |
| `drain` | 799783 | `14f685f0` | 94 | 1.3 s | passed |
| `expiry` | 327673 | `b34cec48` | 32 | 11 s | failed on time |
| `upgrade` | 356173 | `b34cec48` | 72 | 0.5 s | passed |
| `second-crash` | 836833 | `b34cec48` | 55 | 1.6 s | passed |
| `expiry` | 327673 | `ccfdb868`, with 0.3.0 beside it | 41 | 3.2 s; 0.3.0 1.2 s | failed on time; 0.3.0 passed |
| `expiry` | 715243 | the same | 51 | 1.5 s; 0.3.0 1.4 s | both passed |
| `partition` | 641743 | `ccfdb868` | 29 | 1.5 s | passed |
| `expiry` | 327673 | `ccfdb868`, alone | 34 | 1.0 s | passed |

Where the histories were read, the probes, which wait 0.3 s, timed out while the median request took 35 ms or more, in two of them even before the fault. So starvation is the likely cause, but it is not proven.
The last row repeats a failing seed to test that, at a time when the checker itself never stalled; in the failed runs it stalled for 0.26 to 0.52 s. It does not cancel those failures.
In both pairs the new program also served 14 to 21% fewer requests a second than 0.3.0, so it may bear starvation less well.

## Also seen

- TSan reported the logger's destruction at a restart, against its own thread. The count that orders the two is in spdlog's library, which is not instrumented, so the report is probably false.
- Run 76271 showed HyperLogLogs that differed in their cached count. The judge was wrong: its own `PFCOUNT` rewrites that count at a source that refuses writes. It now leaves out those eight bytes.
- On links of 10 or 20 Mbit/s under a flood, four pipelines took 2.1 to 3.0 s, which looks like [the known bug](bugs/bug-answers-are-late-on-a-slow-link.md). So did some of 100 to 300 commands at gateways, for up to 4.4 s, on narrow links or under sanitizers.
- Among servers of 0.3.0, `gimbal changes` exits with `unknown subcommand`.

## After the last fixes

Three fixes followed `ccfdb868`. The author of one of them ran the tester's mixed run, unchanged, on the last program (`74bbf44d`), with seed 655271, on saturated CPUs:
1,270 moves, 2.9 M keys read through gateways, 136,000 recorded requests and seven readers of the feed. No write was lost and no answer was wrong. Three direct requests at one server took 2.8 to 3.0 s; that was not traced.

## Not covered

- Run 253571 aimed at the abort that `b34cec48` mends, on the program before it, and did not meet it. The simulator had.
- Two gaps in run 95951 were not traced to one of [the listed causes](../docs/data.md#gaps).
- A Redis Cluster or Valkey as the source of `--follow`, rows of CSV, and users at a server's own gateway: patterns were tried at a proxy.
