# CI in one queue

## The problem

At 0.3.0 `./dev test` took 37 to 47 minutes on 32 cores. A run from a fresh clone, stopped at 50 minutes, ended its builds at 644 s, the
simulators at 1,826, the unit tests at 2,148 and `cluster` at 2,642. The simulator took 18,700 CPU-seconds and the linters 7,600.
Each part waited for the slowest job of the one before: ASan's unit tests held up everything for 321 s, on two cores. Nothing was cached,
and a failure's logs were lost. [The earlier entry](quick-ci.md) has the batches, and why idle priority does not protect a test.

But for the whole run, the figures are from a machine with a load of 60 to 110, so most are CPU-seconds. Those that are compared ran at the same time.

## The simulator

The sample has 193 runs, a 140th of each swarm. Every variant gave the same fingerprint.

| allocator | user + system CPU-seconds |
|---|---|
| glibc | 90.5 + 1.5 |
| mimalloc | 73.0 + 4.0 |
| jemalloc | 71.7 + 2.6 |
| mimalloc, huge pages | 62.2 + 2.8 |
| **jemalloc, huge pages** | 61.0 + 7.3 |

An earlier trial of jemalloc had shown nothing, on 64 short runs. Its gain is larger than the 15% that `malloc` had in the profile:
the loops over slots got quicker too. mimalloc is within the noise of it, and would be one more dependency. Larger thread caches, one arena and
no threshold for large blocks gained nothing. `large` gains nothing either, since it mostly clears new pages.

What is left is flat. Encoding varints is 4.6%, mostly of load reports, and no other function has 2.5%. Link-time and
profile-guided optimisation were not tried: ccache does not keep a link, so they would add to every build.

## The queue

| option | verdict |
|---|---|
| Keep the stages, and overlap them at idle priority | It had already failed. |
| One pool of CPUs for all process tests, with more workers | The most throughput, but a test's protection would depend on its neighbours. |
| One CPU for tests that assert no time | A server with no core beyond its shards has no bulk thread and no pager, so those tests would stop covering them. |
| **CPUs of its own for each job, three for a cluster** | Chosen. Ten workers on 32 cores had 3.2 each before, and shared them. |

Each pytest test is a process of its own. That costs 0.3 s a test, and gives each its own log, CPU time and command to repeat.
Tests that use more than three cores, or run more than two shards in a server, ask for more by a mark.

As a check, all 851 tests of `cluster` ran three at a time on four CPUs, and passed; they took 3,980 s and used 2,650 CPU-seconds. The scripts of open
bugs all showed their bugs on two CPUs each. TSan's clusters first got four, as many as each had had on average. But they keep two to three busy, and one
`FLUSHALL` ran out of its time, so they get eight.

Timed tests could run beside the simulator from the start. They go after it, which costs nothing while every CPU has work,
because a CPU of a virtual machine may be half of a core. They wait for the builds in any case, since linking fills the disk's queue.

The times are a file in the repository and not a cache, so that a fresh machine gets the same order.

## The caches

clang-tidy's key covers the whole text of every included file. The preprocessed text would have been simpler, but it lacks
`NOLINT` comments and unused macros. Five files of `src/wire` took 43 CPU-seconds, and 1 from the cache.

## A whole run

It took 2,084 s on 26 CPUs, with the caches mostly cold and other work on the remaining six. The jobs held 52,300 CPU-seconds, so the least for this
division of the CPUs is 2,013 s. The last three stages ended within 3 s of each other.

| stage | jobs | from, s | to, s | CPU-seconds held | used |
|---|---|---|---|---|---|
| builds | 5 | 0 | 396 | 5,928 | 4,788 |
| `sim` | 106 | 0 | 1,020 | 10,825 | 10,525 |
| `lint` | 640 | 24 | 1,025 | 4,892 | 4,761 |
| `planted` | 5 | 354 | 825 | 1,107 | 1,102 |
| `asan` | 104 | 363 | 2,082 | 5,673 | 4,544 |
| `cluster` | 982 | 1,017 | 1,820 | 13,218 | 3,396 |
| `unit` | 43 | 1,044 | 1,553 | 324 | 141 |
| `tsan` | 65 | 1,059 | 1,820 | 3,038 | 861 |
| `open` | 79 | 1,145 | 2,084 | 1,390 | 381 |
| `faults` | 193 | 1,816 | 2,081 | 5,947 | 2,007 |

Without the builds and clang-tidy that is about 42,000, or 22 to 23 minutes on 32 CPUs. Fifteen are out of reach this way: the stages that go by real clocks hold
24,000 and use 6,800, and that slack is their protection. It also costs some coverage. On three CPUs shards often stop busy-polling, since they compete for them.

## What was not changed

- **`Cluster.wait_for` still runs `gimbal status`.** A start costs 14 ms, but the call takes 120, because it waits for every member's next report before it
  believes "healthy". Asking over HTTP would need a second copy of that rule, and of the search for the active coordinator. And a test's cost is now the time for which it holds its CPUs.
- **A cluster takes 1 s to start.** Half of it is the first coordinator's patience, and a quarter is etcd's election. The harness's own part is 0.03 s.
- **ASan keeps the stack of each allocation.** Without them, 20 runs of the simulator took 56 CPU-seconds instead of 60.

## With warm caches

From a fresh clone of 38fef469, on 32 cores with nothing else running, `.ci/run` passed its 2,225 jobs in 1,405 s. That is one run.
The builds ended at 81 s and the simulator at 552 s; the tests that go by real clocks took the rest.

## At the end of 0.4.0

The same run now takes 34 minutes, which misses the 25. With clang-tidy's cache cold it takes 40.

| | jobs | in all | the simulator ended at | CPU-seconds of `sim` |
|---|---|---|---|---|
| 38fef469, warm | 2,225 | 1,405 s | 552 s | about 10,200, by `times.txt` |
| e3157e1a, warm | 2,357 | 2,045 s | 1,186 s | 22,700 |
| 0b3f750f, clang-tidy cold | 2,359 | 2,395 s | 1,335 s | 22,000 |

The whole difference is in computing: the tests that go by real clocks took about 860 s in both warm runs. We guessed that the simulator had grown slower, and it has not.
New swarms add 1,100 CPU-seconds. The old ones each take about twice their recorded time, but so does the old program on today's machine:

| CPU-seconds, side by side, twice each | 750f5354, just after the first run above | 0b3f750f |
|---|---|---|
| `swarm:24` | 7.4, 6.6 | 7.4, 7.4 |
| `swarm-of-restarts:8` | 10.7, 11.7 | 11.0, 11.0 |

So we infer that this machine's CPUs compute at half the earlier one's speed. On it, 25 minutes would need a simulator that is twice as fast. The profile is still flat,
but for `Load::Of`, which sums all slots at each decision: 25% of a swarm with full servers, and 6% of the plain one. That could save about a minute.
The timed tests use a quarter of the CPUs that they hold. Packing them closer would save more, but [they then fail at times](tests-that-depended-on-luck.md): 4 of 7,360 runs did, two or three to a CPU.

## The rules in 0.4.0

### Jobs, their CPUs and the caches

`tools/ci` makes a job of each build, linted file, CTest test and pytest test, and gives each CPUs that no other job uses meanwhile.
Builds go first, then the linters and simulations, then the tests that go by real clocks; within each, the longest first.

| job | CPUs |
|---|---|
| a linter, a model, a unit test of one thread | 1 |
| a script of an open bug | 2 |
| a test of real processes, a unit test with threads | 3, or as many as `@pytest.mark.cpus(N)` or CTest's `PROCESSORS` asks |
| a test of real processes under ASan, under TSan | 4, 8 |
| a build, a campaign of the simulator | in proportion to its work |

A failure is printed at once, with the command that repeats it. `build/test-logs` has every job's output, and its time in `times.tsv`.
The order comes from `tools/ci/times.txt`, which `./dev test --record` rewrites; a stale one only costs time.

| in `~/.cache` | what is kept |
|---|---|
| `ccache` | compiled files, for every checkout |
| `gimbal/tidy` | the files that passed clang-tidy, by a hash of the program, its settings, the flags and every included file |
| `gimbal/others` | the last release and other programs that tests need, from `tests/open/prepare.sh` |
| `gimbal/failures` | the output, logs and histories of each failed job, for the last ten runs that had one |

All of it may be deleted.
