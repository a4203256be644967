# Checks of the promises

Newest first, roughly.

**At `0b3f750f`, the program of 0.4.0, 85 of 92 runs of [the check from outside](../CONTRIBUTING.md#the-check-from-outside) passed. No write was lost. One run had wrong answers, from a known bug with wrong wall clocks.**
An independent model tester ran it once, on 32 cores, as `tools/promises/round.py build/gimbal --seed 608943` with `GIMBAL_OLDER` set to 0.3.0: 30.3 M operations, 212 moves and 487 faults in 14 minutes.
Of its 106 rows, 75 were kept, 10 broken and 21 not checked. The upgrade passed.

| rows | run | what was seen |
|---|---|---|
| 3, 4, 16, 32, 81, 95 | `clock-expiry`: two servers of seven are an hour behind | **63 reads saw a key that had expired, and 24 were stale.** The owner had just returned, and had only slots whose two backups were those servers, so it took their time. That is [J7](bugs/bug-most-clocks-being-wrong-ends-keys.md). 0.3.0 fails that seed in the same way. |
| 28 | `many-tablets`: 5,960 tablets, and two machines lose power | An outage of 2.29 s. Not traced. |
| 21 | some clocks run at 0.3 of the true rate, and their servers are cut off | 47 requests had no answer within 2 s. [Such a clock holds them too long](bugs/bug-a-very-slow-clock-holds-requests-too-long.md). |
| 23 | a server's link is capped at 1, 5 or 20 Mbit/s | [17 requests took over 2 s](bugs/bug-answers-are-late-on-a-slow-link.md). |
| 32, 33 | `clock-rates`, `clock-rates-long` and `merges-stutter` | One thread of a proxy stopped answering. **The check was wrong:** a resting thread sleeps until a time of the boot clock, which the check's false clock did not translate. |

With the false clock mended, the first two of those passed with the same seed. `merges-stutter` had no such silence either, but failed: on CPUs that other work filled, five moves took over 60 s. A second reader has checked the mend, which changes no judge.

`many-tablets` then ran three times with each version, three clusters at once, on saturated CPUs. All six failed, with outages of 11 to 37 s, and of 3 to 35 s for 0.3.0. That is [V1](bugs/bug-map-reloads-prolonged-a-failover.md), and does not show whether the 2.29 s are new.
[Other runs](faults-on-the-last-paths-of-0-4-0.md#after-the-last-change) tried gateways, libraries, kept memory, the feed and a standby.

**At `81fa3b0f`, 87 of 92 runs of [the check from outside](../CONTRIBUTING.md#the-check-from-outside) passed. It saw no lost write and no wrong answer, but four rows were broken by delays.**
An independent model tester ran it once, on 32 cores, as `tools/promises/round.py build/gimbal --seed 868058` with `GIMBAL_OLDER` set to 0.2.0: 21.6 M operations, 211 moves and 485 faults.
The longest outage that it judged was 1.80 s. The upgrade passed.

| row | run | what was seen |
|---|---|---|
| 21 | some clocks run at 0.3 of the true rate, and their servers are cut off | 42 requests had no answer within 2 s. [Such a clock holds them too long](bugs/bug-a-very-slow-clock-holds-requests-too-long.md). |
| 23 | a server's link is capped at 1, 5 or 20 Mbit/s | [Four requests were answered after 2.1 to 2.2 s](bugs/bug-answers-are-late-on-a-slow-link.md). |
| 50 | `merges` and `merges-stutter`: moves that are steered while tablets merge | Two moves that were capped at 60 kB/s took 75 and 87 s, where the check waits for 60. One copy of their data takes 55 and 64 s at that cap, so the check is probably wrong. |
| 50, 52 | drains and rebalancing under faults | [`gimbal rebalance` had not ended after 60 s](bugs/bug-a-rebalance-under-load-outlasted-a-minute.md). |

Of the other rows, 59 were kept, and 22 were checked in part because that last run stopped early. [The list](../tools/promises/PROMISES.md) says which rows it does not check, among them the bound on p99 in a move.

**At `7edf466d`, 87 of 92 runs of [the check from outside](../CONTRIBUTING.md#the-check-from-outside) passed, 4 failed, and one was cut off. It saw no lost write and no wrong answer.**
An independent model tester ran it once, on 32 cores, as `tools/promises/round.py build/gimbal --seed 73918` with `GIMBAL_OLDER` set to 0.2.0: 21.3 M operations, 209 moves and 490 faults.
The longest outage that it judged was 1.70 s. The upgrade passed.

| row | run | what was seen |
|---|---|---|
| 21 | some clocks run at 0.3 of the true rate, and their servers are cut off | 35 requests had no answer within 2 s. [Such a clock holds them too long](bugs/bug-a-very-slow-clock-holds-requests-too-long.md). |
| 23 | a server's link is capped at 1, 5 or 20 Mbit/s | [Three requests had no answer within 2 s](bugs/bug-answers-are-late-on-a-slow-link.md). |
| 32 | many short faults in a row | The proxy gave up on five requests; those that were read were writes of one pipeline, `UNCERTAIN` after 1.8 s. Not traced. |
| 50 or 51 | `merges-stutter`: moves that are steered while tablets merge | A move that was capped at 60 kB/s was still copying after 60 s. Not traced. |

A limit of 800 s ended the check in its last run, so it gave no count of the rows that were kept.

**At `c7ffb9b8`, 89 of 91 runs of [the check from outside](../CONTRIBUTING.md#the-check-from-outside) passed. It saw no lost write and no wrong answer, but two rows were broken by late answers.**
An independent model tester ran it once, on 32 cores, as `tools/promises/round.py build/gimbal --seed 86300`: 26.8 M operations, 214 moves and 473 faults in 12 minutes.
The longest outage that it judged was 1.89 s, with the largest map on slow links.

| row | run | what was seen |
|---|---|---|
| 21 | some clocks run at 0.3 of the true rate, and their servers are cut off | 35 requests had no answer within 2 s. [Such a clock holds them too long](bugs/bug-a-very-slow-clock-holds-requests-too-long.md). |
| 23 | a server's link is capped at 1, 5 or 20 Mbit/s | [Nine requests had no answer within 2 s](bugs/bug-answers-are-late-on-a-slow-link.md): one at 1 Mbit/s, and eight at 5. One was answered after 2.52 s, and the others were given up after 2.3 s. |

Of its 106 rows, 59 were kept. Another 22 were kept only in part, since the `upgrade` scenario was not run, and 23 were not checked, among them the bound on p99 in a move.
[The list](../tools/promises/PROMISES.md) has those, and says what is left out of each row.

**At `8c5bec5a`, 88 of 90 runs of [the check from outside](../CONTRIBUTING.md#the-check-from-outside) passed. It saw no lost write and no wrong answer, but three rows were broken by late answers.**
An author ran it once, with seed 62327 and nothing beside it: 27 M operations, 212 moves and 466 faults.

| rows | run | what was seen |
|---|---|---|
| 28, 32 | the largest map; a server and a coordinator are killed | An outage of 2.33 s, and 14 `UNCERTAIN`s at the proxy. Its [cause](bugs/bug-choosing-heirs-took-quadratic-time.md) has since been mended. |
| 21 | some clocks run at 0.3 of the true rate, and their servers are cut off | 56 requests had no answer within 2 s: [they are held by that clock](bugs/bug-a-very-slow-clock-holds-requests-too-long.md). |

**At `1de4d919`, [the check from outside](../CONTRIBUTING.md#the-check-from-outside) broke 12 of its 106 rows, and was stopped before its end.** A model tester who wrote none of the code ran it once, with seed 551622,
beside a simulator campaign that took about half of the cores. Of 86 runs, 69 ended and 60 passed: 17.6 M operations, 179 moves and 366 faults. 25 rows were kept, 25 were kept in part, and 44 were not checked.

| rows | run | what was seen |
|---|---|---|
| 1, 3, 4, 7, 8, 10, 16, 79, 89 | three donors are lost in a move, and the loss is accepted | 150 violations, among them 7 lost writes and 29 stale reads. The ten that were printed lie in slots that were given up. The rule did not read the salvage file. A new run of that seed fails it too, and passes [its replacement](judging-a-loss-from-outside.md). |
| 53 | three SIGTERMs, without disks | An outage of 5.7 s. Not traced. |
| 29, 32 | the largest map; a second crash | One `UNCERTAIN` at the proxy in each. |

Row 53's outage did not show in a later try. Six servers without disks shared two cores with three busy loops, and three got SIGTERM in turn. The longest outage was 178 ms.

Five runs did not finish their last reads, and so have no verdict. Those of clocks, long pauses, sweeps, merges, the witness, the upgrade and the spot checks did not run. None ran `gimbal restart` or `gimbal maintenance`.

An author then ran nine scenarios with the same seed and nothing beside them, and all passed: seven that had been left out (steps of clocks, long pauses, sweeps and the witness), and those of rows 32 and 53. That does not explain those two failures.

**At `b6f044bf`, 80 of 82 runs of [the check from outside](../CONTRIBUTING.md#the-check-from-outside) passed. Only an accepted loss gave answers that its judge refused.** Someone who wrote none of the code ran it once,
with seed 942034: 23 M operations, 211 moves and 441 faults. The 61 original scenarios all passed, and the longest outage was 1.56 s. Of its 106 rows, 55 were kept, **nine were broken**, and 25 were not checked.
The other 17 were kept in part, since five scenarios were left out: `upgrade`, two of merges and two of clock rates. None runs `gimbal restart` or `gimbal maintenance`.

| rows | run | what was seen |
|---|---|---|
| 3, 4, 7, 8, 10, 16, 79, 89 | three donors are lost in a move, and the loss is accepted | 242 violations on 21 keys, all in slots that the command named. The judge expects a key to go back as the command starts: 16 keys pass if that may happen up to 0.3 s later, and three more then fail only by reads that overlap the command. Two lack a write that was acknowledged after the crashes. Both writes are in [the salvage file](../docs/operations.md#accepting-a-loss), which the judge does not read. |
| 65 | an import | The rule demands that an import fail at a list. Lists are now imported. |

Both rules are older than the behaviour that they judge. **They have not been replaced, so these rows stay broken.**

Of the 144 scripts of earlier reviews, 134 passed at `cfa7e94d`, on saturated cores and before the last fix of recovery. None showed a wrong answer or lost data. Two showed [known issues](../docs/known-issues.md) F4 and C3.
Eight did not finish their set-up, one of them probably by [a bug that is now fixed](bugs/bug-idle-epochs-passed-for-lost-writes.md). Four of those passed once they had been adapted.

**At `27fce74d`, [the check from outside](../CONTRIBUTING.md#the-check-from-outside) saw no wrong answer and no lost write, but six of its 75 rows were broken.** Someone who wrote none of the code ran it once,
with seed 407621: 61 runs, 19 M operations, 169 moves and 321 faults. 56 runs passed, and 11 rows are not checked by it. The rows from 76 on, and the scripts of earlier reviews, were not run.

| rows | run | what was seen |
|---|---|---|
| 28, 32 | the largest map | The crash of a server and the coordinator [cost 2.76 s](bugs/bug-standbys-depose-each-other-over-a-large-map.md). |
| 23 | a slow link | [Nine answers took over 2 s](bugs/bug-answers-are-late-on-a-slow-link.md). |
| 40, 54 | a rolling restart with kills | A repair took 61 s, where 60 are allowed. Other work [starved its cores](bugs/bug-recoveries-and-rebalancing-crawl-on-starved-cores.md). The judge timed out, so the record was judged afterwards. |
| 20 | limits | The proxy took an `MSET` across slots, as it now should. The rule has been replaced. |
| 37, unproven | overload | The flood no longer overloaded a server. It has been replaced by a costlier one, and that run passed. |

**At `a31c644`, [the check from outside](../CONTRIBUTING.md#the-check-from-outside) saw no wrong answer and no lost write. One of its 75 promises was broken, and one run gave no verdict.** It was run once, with seed 521969, by someone who wrote none of the code. Two small fixes, of reads that wait for expiry and of sweeps at a restarted server, came after it.
Its 61 runs had 15,852,201 operations, 168 moves and 325 faults, and 59 passed. Of the other promises 42 were kept, 20 were kept in part, and 12 were not checked.

| rows | run | what was seen |
|---|---|---|
| 23 | a slow link | [Twelve answers took over 2 s](bugs/bug-answers-are-late-on-a-slow-link.md). |
| 29, and the 20 "in part" | the largest map on slow links | No verdict. Its set-up made only 4,694 tablets, probably because it ordered more than the 256 moves that may run at once. It was not repeated. |

That result is better than the bugs that remain would suggest. Two hours earlier, beside some other work, the same check broke six promises, all on time: an overloaded server answered after up to 2.36 s,
and the largest map was out for 3.9 s, on fast links and on slow ones. Nothing was changed for either in between.
The scenarios that were added to the check later were run only then. They showed [torn pairs of keys after a loss was accepted in a move](bugs/bug-an-accepted-loss-keeps-half-of-a-transaction.md), which is a wrong answer, and late answers on saturated cores.

Of the 130 scripts of the outside review of `3e19b13`, 126 passed at `a31c644`, and one more once the client library that it needs had been built. One showed the slow link, and two can no longer finish their set-up.

**At `ecad9b7`, the check from outside saw no wrong answer and no lost write, but 12 of its 75 promises were broken.** It was run once, with seed 88814: 61 runs, 12,297,902 operations, 161 moves and 323 faults.
The rows were 21, 24, 25, 27 to 30, 32, 37, 43, 45 and 53: outages of 2.0 to 4.6 s, late answers at a flooded server, requests that the proxy gave up, and sound servers declared down.
Seven runs failed in the same half minute, perhaps because of the host, which was not recorded. One failure was [a new bug](bugs/bug-the-library-sat-out-tcps-backoff.md).
In the run with 5,960 tablets, 16,574 keys were not read back in the check's 5 s, so a loss is not ruled out there; a further run that allowed 60 s read all of its keys rightly.
Another 42 runs of added scenarios, on a crowded machine, had 6.6 M operations. Clocks that ran 2% apart, and merges during changes of way, gave no wrong answer. `accept-loss` in a move left five torn pairs, which is a known issue.

**At `2372a99`, [the check from outside](../CONTRIBUTING.md#the-check-from-outside) saw no wrong answer and no lost write, but four of its 75 promises were broken.** It was run once, with seed 250286, by someone who wrote none of the code.
Its 61 runs had 15,105,408 operations, 165 moves and 333 faults. Of the other promises 40 were kept, 19 were kept in part, and 12 were not checked.
"In part" is because in the run with 5,960 tablets on slow links, 8,714 of 25,205 keys could not be read back in time: their first reads got `MOVED`, and the check's time ran out before it had followed them all. So a lost write is not ruled out for that run, though its logs show no sign of one. Its two crashes cost 1.6 s, and it had three copies after 8 s.
The rows and scenarios that were added to the check later were not part of this run.

| rows | run | what was seen |
|---|---|---|
| 21, 37 | an overloaded server | [688 answers took over 2 s](bugs/bug-an-overloaded-server-answers-late.md), the slowest 2.6 s. Its cores were 96% busy. |
| 25 | random faults, with the balancer on | [Two ranges were out for 2.1 and 2.5 s](bugs/bug-two-faults-in-a-move-cost-over-2-s.md), each after two faults during a move. |
| 43 | a full cluster | [A sound server was declared down](bugs/bug-a-sound-server-is-declared-down.md) for 0.1 s. |

The run before it, at `f372464` on a machine whose host took 38% of the CPU time away, broke 26 promises, with no wrong answer or lost write.

Of the 130 scripts of the outside review of `3e19b13`, 124 passed at `bd90e95`. Four showed known issues, and two gave no verdict.

**At `ded14e3`, an independent check passed in all ten of its clusters, with no wrong answer, lost write or late answer.** It repeated, unchanged, the check of `3cc447b`.
Its recorder and judge share no code with `gimbal check`, and are not in this repository. Each cluster was run once, for 130 s, and had
seven servers, three coordinators, five members of etcd and a proxy.

| | |
|---|---|
| what was recorded | 24,180,422 operations: at owners, at backups, in pipelines on one key, on multiplexed connections and through the proxy. They included `IFVERSION`, `SINCE`, counters, transactions, expiry, and 498,859 repeats of `ONCE` requests. |
| faults | 291 kills, 58 pauses, 161 cuts and 95 SIGTERMs, of servers, coordinators and etcd, often two at once. Servers came back on old, older and empty disks. Two clusters were full, and two had links of 100 Mbit/s. |
| what was going on meanwhile | 201 moves of all three ways, with 108 changes of way and 38 cancellations, and 33 drains |
| right answers | No violation of linearizability, durability, rising versions, at most once, order on a connection or atomicity. The full clusters refused no read, and no `DEL` of a stored key, for lack of memory. |
| timely answers | The slowest took 1.81 s, with the proxy at `--timeout-ms 1800`. The longest outage after one or two crashes was 1.31 s, in 115 trials. The machine delayed the recorders by up to 0.04 s. |
| whether the judge can fail | The same judge caught all 636 violations that were planted in an earlier record. |

What failed in earlier runs:

- **At `3cc447b`, `gimbal shutdown` failed after a cancelled move in one of the ten clusters. This is fixed.** The move's target, left with no copies,
  still waited to sweep those that it had dropped. No data was lost. `tests/test_disk.py` has the test, and all three shutdowns in the repeat succeeded, one of them after a cancellation.
- **Answers can take over 2 s on a nearly silent link. This is open.** In a separate trial, one server's link was capped at 1 Mbit/s. It was replaced
  in time, but 854 answers were late, and the slowest took 3.0 s. Those that were examined came from that server to its own clients. That trial was not repeated.
- Before `3cc447b` the check had 28 other clusters and 35,057,919 operations, with no wrong answer. In three, pipelines on one key waited over 2 s at the
  proxy, whose timeout began anew for each command. It now counts from arrival, and those three seeds are among the ten above.
- In another of those, on slow links and a crowded machine, a probe went 2.09 s without a read after two crashes. The same range had served other clients
  after 1.26 s, so the delay was probably the probe's own.

The check runs on one machine, with about 19,000 recorded operations a second for each cluster, and 10,000 more from `gimbal bench` where there was room. It does not try TLS,
hashes, `SCAN`, overload, upgrades, power cuts or faulty clocks, and does not judge p99. It accepts `CLUSTERDOWN` during a shutdown, and in its storms of
pauses and cuts, which may take more than two servers. It sets no limit on the time that a full cluster takes to repair; twice in earlier runs, and once in the repeat, it was still short of copies after the check had waited for it.

**At `787afb7`, every check passed.** Each was run once.

| check | result |
|---|---|
| `./dev test`, and the exhaustive fault tests | passed, with 96 and 32 fault tests |
| A recorder and judge written apart from `gimbal check`, and not in this repository. Twelve clusters had 126 faults, landing on moves of every mode: kills, pauses, cuts, old, empty, full and hung disks, lost coordinators and etcd members, shutdowns, drains, and TLS. | 14,731,318 operations, no violation. The slowest answer took 1.76 s, and the longest outage within two faults 0.78 s. |
| the same, with 21 cuts of 6 s, each followed by a move to the server that came back | 3,769,171 operations, no violation |
| the simulator: `swarm` seeds 1 to 100,000, the stories and the aimed cases | no failure in 154 M operations, 305,537 moves and 410,686 faults. Outages: median 420 ms, p99 790, longest 1,410. |

- **The long cuts had failed just before**: a replaced server answered `CLUSTERDOWN` after a single fault. That, and [two more bugs](after-a-long-cut.md), were fixed. None lost data or gave a wrong value.
- That recorder runs on one machine. It does not try overload, full memory, slow links or `SCAN`; another did, and passed two fixes earlier. Neither faults clocks.

**At `2598842`, every check passed**, though it had [three bugs](after-a-long-cut.md). Each was run once.

| check | result |
|---|---|
| `./dev test`, from a fresh clone on a bare Debian | passed, with 96 fault tests |
| The second recorder, with 14 clusters: the nine below, and its five others | 10,206,765 operations, no violation. The slowest answer took 1.78 s, and the longest gap in writes 1.50 s. |
| A third recorder, as described above | 14,967,771 operations, no violation; 1.69 s, and 0.87 s. **A variant with longer cuts then FAILED**, with the first bug cured. |
| the simulator: `swarm` seeds 1 to 100,000, the stories and the aimed cases | no failure in 154 M operations. Outages: median 420 ms, p99 790, longest 1,540. |

- Beside the second recorder, stock clients that were not judged saw outages of 2.26 and 2.43 s. The first fits their own wait of 2 s for a silent server; the second, at saturation, was not explained.
- In a trial the third recorder reported late answers under TLS, having stalled itself by opening 1,700 connections at once. It now dials two at a time to each address. Someone else checked that it judges as strictly. But its load is a little lighter, and such a burst of handshakes is no longer tried.
- Shortly before that commit the exhaustive fault tests passed, and so did a soak of 14 minutes.

**At `1122e76`, every check passed.** Each was run once.

| check | result |
|---|---|
| `./dev test`, from a fresh clone on a bare Debian | passed, with 96 fault tests; the exhaustive ones were not run |
| A second recorder and judge, written apart from `gimbal check` and not in this repository. Nine clusters ran for 110 s each, with crossing moves, full memory, slow links, crashes, silences, old disks and overload. | 8,983,545 operations, no violation. The slowest answer took 1.86 s, and the longest gap in writes 1.63 s. |
| the simulator: `swarm` seeds 1 to 100,000, the stories and the aimed cases | no failure in 154 M operations, 305,457 moves and 410,945 faults. Outages: median 420 ms, p99 790, longest 1,540. |

- **That recorder had failed at `6c1fa52`**, with no wrong answer: on saturated servers of one core, a move did not end in 45 s. [It took two fixes](faulting-and-freeing.md#a-move-that-did-not-finish).
- Five more of its clusters passed at `6c1fa52`, and were not repeated: faults on saturated shards, servers without a spare core, `gimbal flush` through moves and crashes, capped moves whose source dies, and scans while a server joins.
- It does not fault etcd, clocks or disks, and runs on one machine. Its cluster with full memory refuses most of the moves that it is asked for.

**At `1103ac4`, every check passed.** Each was run once.

| check | result |
|---|---|
| `./dev test`, from a fresh clone on a bare Debian | passed, with 96 fault tests; the exhaustive ones were not run |
| A second recorder and judge, written apart from `gimbal check` and not in this repository. Nine clusters ran for 110 s each, six and then three at a time, with crossing moves, full memory, slow links, crashes, silences, old disks and overload. | 8,933,277 operations, no violation. The slowest answer took 1.53 s, and the longest gap in writes 1.51 s. |
| the simulator: `swarm` seeds 1 to 100,000, the stories and the aimed cases | no failure in 154 M operations, 305,486 moves and 410,893 faults. Outages: median 420 ms, p99 800, longest 1,540. |

- The first six clusters were run again at `76ed89c`, after a change to the recorder: 6,710,534 operations, no violation, and a longest gap of 1.39 s.
- **That recorder failed once, at `dadd576`**, with all nine clusters at once beside other work: 200 to 400 runnable threads on 32 cores. No answer was wrong in 5.3 M operations, but 130 took over 2 s
  (6 s at worst), and writes seemed out for up to 8 s. The recorders themselves froze for as long, and the bounds assume a core to run on, so the run was split in two, with the same limits.
  Not every late answer was explained. A killed server kept its sockets open for 6 s there, because the pager's threads get a core only when one is idle; they [no longer share its descriptors](faulting-and-freeing.md#idle-threads-and-a-killed-process).
- On a starved server one move of 44 MiB took 25 s, where earlier ones took at most 6. It was probably [waiting for its source to free](faulting-and-freeing.md#a-move-that-did-not-finish).
- It does not fault etcd, clocks or disks, and runs on one machine.

**On one busy machine, at `125bba2`: two checks passed and a third found a fault.** Each was run once.

| check | result |
|---|---|
| all of `tests/faults`, the exhaustive ones too | 126 passed |
| A second recorder and judge, written apart from `gimbal check` and not in this repository. Six clusters ran for 150 s each, with crashes, silences, lost coordinators, old disks, shutdowns and overload. | 4,704,488 operations, no violation. The slowest answer took 1.55 s, and the longest gap in writes **1.99 s**. |
| Three of those again, probing one slot in every 256 as well | Two passed, with gaps of up to 1.83 s. **The one with crashes failed**, as below; its history was not judged. |

- **`gimbal status` went on saying `healthy` for 0.2 to 0.3 s after a server was killed** (five trials of five). The failed run killed two servers,
  was told `healthy`, and killed a third 0.3 s after the first; 15 tablets were left only on disks, and refused to serve.
  Since `04d796f` a closed connection ends `healthy`. A server that is paused, cut off or loses power still counts until its silence is noticed, so after a
  crash wait for its `has joined` in the coordinator's log before trusting `healthy`.
- The second recorder probes 16 slots, so not every tablet, and leaves the 2 s unjudged under overload. It can only overstate a gap: in that of
  1.99 s, the tablet had started again after 1.3 s while the probe was trying dead servers.
- The probe tries another server after 0.1 s. A client that instead waits on a paused or cut-off owner was seen to go 3.3 s without a write.

Two [real power cuts](earlier-runs-at-scale.md#a-real-power-cut-before-010) at that commit ended as documented. These checks do not cover later commits.

**Repeated at `04d796f`: no wrong answer in 6 M operations, and `tests/faults` passed (126), but the second recorder's check FAILED.**

- **Writes were out for 2.08 and 2.06 s**, by its measure, after two faults at once in a cluster that had [reason to doubt its network](../docs/architecture.md#the-coordinator). The servers were called
  down after 1.3 to 1.6 s, and the tablets started at 1.4 and 1.6 s; the rest is probably the probe's. The grace left a client too little of the 2 s, and [has since been cut](sitting-out-silences.md).
- `healthy` was stale again, after a kill that reset its connections rather than closing them. A reset now counts too. After that, at `c7956bf`, the three widely probed
  scenarios passed once (2.4 M operations; longest outage 1.92 s). The six-cluster run, which had the other two failures, was not repeated.
- One scenario was not healthy in its 45 s, while a move went on at 830 KiB/s. It was at its cap of 2 MiB/s, which also counts `ONCE` outcomes ([operations.md](../docs/operations.md#gimbalfillstuck)).

**With the shorter grace, the three widely probed scenarios passed in both runs**, on a busy machine: at `c645048` (2.4 M operations; longest outage of writes 1.44 s)
and at `4b058d8` (2.2 M; 1.51 s). The six-cluster run was not repeated.

**Among 1,000 servers, at `f14b1a9`, `timely` FAILED**: 29 answers took over 2 s, and none was wrong. We reproduced such a failure at `bcf6a0b` by giving the checker half a core, and
captures put that delay [in its recorder](earlier-runs-at-scale.md#1000-servers), not in the servers or the network. The first run kept no history, so for it this is an inference.
The checker's times include connecting and its own delays, so they can only overstate.

**Half an hour on separate cloud machines, at `ec37bf9`: every promise kept**, in the only run. Seven servers with disks, three
coordinators and five etcd members ran on twelve machines. Two recorders on a thirteenth sent 3,000 requests a second.

| | |
|---|---|
| faults, at most two at a time | 368: 103 kills, 54 SIGTERMs, 29 power losses, 99 pauses, and 83 full, partial or one-way cuts. 79 restarts were on an older or empty disk. |
| moves of every mode, with the balancer on | 921: 814 done, 107 overtaken |
| operations | 5,512,357, of which 1,945,516 were acknowledged writes; no violation |
| longest unavailability | reads 886 ms; **writes 1,961 ms, just inside the 2 s bound**; [most likely](long-outages.md) a range that got few writes, not an outage that long |
| slowest answer of a reachable server | 1,536 ms |

The data was small (44 MB beside the checker's keys), so repairs were quick. Expiry was judged with 54 ms of slack, the measured
spread of the servers' wall clocks. For three of the thirty minutes there were only kills, SIGTERMs and pauses.

**The simulator, at `ec37bf9`: no failure** in `swarm` seeds 1 to 100,000 (154 million operations, 303,008 moves, 408,983 faults),
72 stories, 1,164 aimed cases, `large`, and 8,000 seeds each of `swarm-with-disks` and `swarm-of-restarts`.

At the later `1be269c`, **one of the same 100,000 seeds failed**. In seed 36635 the balancer began a move beside a lasting partial
cut, and one tablet took no write within the bound; no answer was wrong. `8589705` makes the balancer wait after a repair. With it,
at `52d3a0b`, **all 100,000 seeds pass** (302,982 moves, 409,227 faults). The half hour was not repeated on that commit or a later one.

At `125bba2` **one of the 100,000 failed** again. In seed 40436 a server that only the coordinators could not hear was replaced, and a new owner waited out its
promises instead of asking it for a seal. `36a0932` waits for that seal, and there **all 100,000 pass** (306,116 moves, 410,514 faults). Their outages have a median of
420 ms and a p99 of 1,150; four reached the 1,700 ms at which that measurement ends, so the margin is thin.
With the shorter grace, at `4b058d8`, seeds 3,001 to 11,000 pass with a p99 of 790 ms and a longest of 1,270. The 100,000 were not repeated.

**At `f372464`, [the check from outside](../CONTRIBUTING.md#the-check-from-outside) found no wrong answer and no lost write, but six of its 75 promises were broken, all on time.** It was run once, with seed 633703, by someone who wrote none of the code.
Its 61 runs had 12,892,884 operations, 166 moves and 329 faults. Of the other promises 39 were kept, 19 were kept in part, and 11 are not checked by it. "In part" is because one run never healed, so that its keys could not be read back.
The rows and scenarios that were added to it later were not part of this run.

| rows | run | what was seen |
|---|---|---|
| 21, 29 | 5,960 tablets on links of 100 Mbit/s | [Two crashes cost 60 s](bugs/bug-map-reloads-prolonged-a-failover.md), until the run gave up. A sound server was declared down, and 22 answers took over 2 s. |
| 28, 32 | 5,960 tablets on fast links | Two losses of power cost 2.4 s, and the proxy gave six requests up. |
| 21, 37 | an overloaded server | [3,858 answers took over 2 s](bugs/bug-an-overloaded-server-answers-late.md). Its cores were 96% busy. |
| 32 | a cluster that fills up | The proxy gave two requests up. The one that we looked at was [late in a pipeline](bugs/bug-the-proxy-sends-one-keys-writes-singly.md). |
| 53 | SIGTERM without disks | [One range was out for 2.09 s](bugs/bug-three-sigterms-at-once-cost-over-2-s.md) when its three members were told to stop at once. Its cores were 98% busy. |

Earlier that day, at `d6fe3d6` with seed 780769, 14 promises were broken, also all on time, and six runs were cut off. At `3e19b13`, on a faster machine, eight were broken, one of them by a wrong answer.

Of the 130 scripts of the outside review of `3e19b13`, 122 passed at `f372464`. Six showed [known issues](../docs/known-issues.md), and two can no longer finish their set-up.

A second run at `f372464`, with seed 420429, had 11,474,837 operations and no wrong answer or lost write. It broke 26 promises, by late answers, sound servers declared down, and commands that gave up.
The host took 38% of that machine's CPU time away meanwhile, and seven runs could not read all their keys back.

**At `8402508`, [the check from outside](../CONTRIBUTING.md#the-check-from-outside) saw no wrong answer and no lost write, but seven of its 75 promises were broken.** It was run once, with seed 721647, by someone who wrote none of the code.
Its 61 runs had 12,974,519 operations, 165 moves and 324 faults, and ten runs failed. Of the other promises 35 were kept, 22 were kept in part, and 11 were not checked.
"In part" is because in the two runs with about 6,000 tablets, 20,858 and 4,682 of 25,205 keys were not read back: their first reads got `MOVED`, and the check's 5 s ran out. So a lost write is not ruled out for those runs.
The host took a tenth of the CPU time away, and up to 22%. That probably had a part in the failures, but nothing shows that they would not have happened without it. The rows and scenarios that were added to the check later were not part of this run.

| rows | run | what was seen |
|---|---|---|
| 23 | a slow link | [One answer took 2.12 s](bugs/bug-answers-are-late-on-a-slow-link.md). |
| 25, 30 | five runs with silent or full servers | [The probe saw outages of 2.05 to 3.28 s](bugs/bug-saturated-cores-give-outages-of-over-2-s.md), each 7 to 11 s after the fault. |
| 28, 29 | the largest map | [Two crashes cost 2.16 s, and 2.09 s on slow links](bugs/bug-map-reloads-prolonged-a-failover.md), where the proxy also gave four requests up. |
| 32 | blips, and a cluster that fills up | [The proxy gave one `INCR` up in each](bugs/bug-saturated-cores-give-outages-of-over-2-s.md), as uncertain. |
| 36 | moves without faults | [Seven of the probe's connections took over 0.25 s to open](bugs/bug-saturated-cores-give-outages-of-over-2-s.md), and it saw an outage of 2.04 s. |

**At `bc7b38b`, with seed 240039,** the check had 13.1 M operations and saw no wrong answer or lost write. Of its 61 runs 54 passed, and rows 23, 25, 30 and 32 were broken, all on time.

**Two hours before `a31c644`, with seed 464282,** it had 16,186,045 operations, 168 moves and 323 faults, and again saw neither. Builds and two other clusters shared the machine for its first four minutes. The judge of one run hung, and passed that run's saved history afterwards.

| rows | run | what was seen |
|---|---|---|
| 21, 37 | an overloaded server | 16 answers were late, the slowest by 0.36 s. |
| 23 | a slow link | One request had no answer after 2.3 s. |
| 28, 32 | the largest map | An outage of 3.93 s in the repair, and the proxy gave three requests up. |
| 29 | the same on slow links | Outages of up to 3.98 s, and the proxy gave 41 requests up. |

The added scenarios ran then with seed 956317, on eight saturated cores: 13 of 24 passed, 10 failed, and one gave no verdict because the judge's search did not end on one key.
One failure was three torn pairs after an accepted loss, all in slots that were named. The other nine were late answers, outages of up to 15 s, and copies that were not made in 60 s. Those nine passed with a lighter load and another seed, which replaces nothing.

**Fresh seeds.** 22,560 ran over all the swarms, on three programs between those two checks. 32 failed because the scanner did not yet know [a new refusal](bugs/bug-sweeps-passed-over-a-server-that-restarted-at-once.md). Four more failed, and are open:
[one by a needless refusal](bugs/bug-a-blank-new-member-makes-recover-refuse.md), [two by a late notice](bugs/bug-an-interrupted-acceptance-is-noticed-late.md), and [one by a write that only disks with alarms had](bugs/bug-a-recovery-joined-copies-across-a-gap.md).
The test of the largest map passed 20 times of 20 just before `a31c644`, beside other tests.
