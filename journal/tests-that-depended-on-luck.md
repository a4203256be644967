# Tests that depended on luck

Each of several full runs failed in one to three of 800 process tests, and never in the same ones. We read every test, ran them in a loop on a crowded machine, and kept the logs of those that passed too.

## One was a bug in the product

A fault test found half of its move finished after 60 ms, where `--max-rate` allowed 4 s. Our first guess was that a tablet of unknown size had been given a share of zero, which means no cap. It had not.
The cap gives way to a script that waits for 32 keys in turn, and there was no script.

Every `ONCE` write reads its slot's [floor](a-floor-under-forgotten-outcomes.md), which a young slot lacks. A filling owner caches absences by the key's name, and every slot's floor has the same name.
So each reply left room for one slot, and the writes to the others pulled again. With the proxy and the library writing to 171 moving slots:

| | runs | runs in which a write waited for a key 6 times or more | most waits |
|---|---|---|---|
| one entry for each name | 24 | 24 | 32 |
| one for each name and copy | 12 | 0 | under 6 |

The cap now also gives way only to a run that has looked up 32 keys. That alone would have mended the test, and hidden the bug.

## The others

| kind | example | what we did |
|---|---|---|
| It demanded that something goes badly. | Two crashes had to make auctions late, until a failover took 30 ms. | The test stalls every server, which no client can avoid. |
| It demanded that one side wins a race. | A backup had to outrun an unthrottled writer. | The writer keeps pace with the backup's steps, at nine tenths of what a step can take. |
| Its premise could be false. | Two stalls were each within a timeout, but one read could be in flight through both. | It awaits the reads of the first. |
| Its set-up did not wait. | `status` calls a tablet unavailable before the servers that were killed are given up. | `wait_admitted()` and `wait_saved()`. |
| It needs its share of a core. | The largest `RPUSH` is charged 30 ms, and took 114 ms of CPU time on a machine at load 90. After 300 ms of silence a server is down. | `./dev test` runs the simulator first. The estimate is unchanged. |
| It needs its share of a disk. | Three disks seem to have stood still for 2 s before a power cut, and `gimbal recover` refused them. | That test's files are in memory. |

Delaying a third of all starts by up to 0.6 s found two more set-ups that raced. Sorting the figures that passing tests print found one that had come within 15% of its limit.
The unit tests that use threads or real time passed 10 to 41 times each while they were stopped at random for 2 to 40 ms.

## Seeds

Of 440 stories, two failed for some of 17 further seeds. One misled an owner about the time while the judged workload was setting expiries.
Of 211 planted bugs, 16 were caught by only 2 to 7 seeds of 8, so any change of the protocol could make three seeds miss one. We could have rewritten 16 stories, but the next would be written the same way.
The check now goes on for up to 40 seeds, and runs the seed that fails without the bug as well. A rule that is really broken fails that run, so no less is demanded.

## A peak of 564 MiB

Under the hostile clients a server of 512 MiB once peaked at 564, where 563 are allowed; three more runs had 521 to 534. The heap was trimmed only above 538, and only between turns,
though one turn can add more than the 26 that were left. Trimming now begins 64 MiB below the limit, or an eighth of a smaller budget.

## A stored map's ports

A test of a stored sample once had its connection closed, with no word in any log. For a few milliseconds after a start, servers show the stored map, with the ports that the sample's servers had. Another test's cluster had those very ports then.
We infer that the client dialled them; 40 tries did not repeat it. The test now waits until every server names only its own cluster's ports.

## A held read that a map woke

`pipelined-reads-of-a-key-keep-their-order` failed in 3 seeds of 40, with reads that were right and in order. It holds a read until two writes have passed. But the map that settles the neighbouring tablets could arrive between them,
which ran the read again. The story now lets that map arrive first, and expects what it did before.

## The largest commands, at a server

`test_every_command_at_its_largest_harms_nobody_else` has failed three times with "s1 is down", each at a load of 80 or more on 32 cores.
In one run we measured the shard's processor time between two chances to report. The longest were 112 ms for `RPUSHX`, 99 for `HSETEX` and 98 for `SADD`, where 30 are estimated (J69). Crowds of 200 connections gave none longer.

A report may be 100 ms old when such a command begins, and a server is down after 300 (F6). So a shard with under half of a core can be declared down.
Reporting just before a costly request would allow down to about a third; that is untried. The test is unchanged.

## A connection that is reset as it opens

ruby-redis 4.8 passes `ECONNRESET` on unwrapped if a server dies just as it connects. The test's driver caught only the library's own errors, and ended. It now reports that as an error of the call, like any other in a crash.

## A proxy's peak of 285 MiB

At a load of 120 on 32 cores, a proxy of 256 MiB under the hostile clients once peaked at 285, where 281 are allowed. Six more runs had 209 to 238, reached when 200 connections sent their largest requests.
By reading, the heap was trimmed only above 249, which left 32 MiB for a turn. Where no records fill the budget, trimming now begins up to 64 MiB below the limit. One failure in a dozen runs is too rare for us to have shown that this ends it.

## Three failures in one quiet run

- **A slow election was not reported.** Since 61db8c7e a coordinator asks a member for its status after each failed call. A member without a leader answers that, which ended the count of failures before the election had. Such an answer no longer counts; `AMembersStatusDoesNotEndAnElection` fails without that.
- **A merge passed for a flap.** The test of partitions compared all epochs over 2 s, and two neighbours with the same members became one tablet just then. It now allows exactly that one epoch, with the same owner and members.
  In that run the first links to be reported also got a sound server's seats replaced, besides those of the one that was cut off. That cost copying, and is not traced.
- **A filler reached 1.119 of its budget**, where 1.1 is allowed, after nine tenths of its keys were deleted behind a kill without a witness. That is [M10](bugs/bug-tombstones-outgrow-a-waiting-filler.md), which is open, and shows only at times with so many deletions. That case was made an expected failure, until [the refusals behind it](bugs/bug-tombstones-outgrow-a-waiting-filler.md#deletions-that-only-outran-the-filler) were mended.

## Stalls of 100 ms, on purpose

A crowded machine delays every thread by a few milliseconds, but a virtual machine's host takes one CPU away for 100. So we ran the process tests while a tracer held
one of their threads or processes for 33 to 100 ms, about twice a second, beside the usual loop on crowded CPUs. These could have failed in CI:

| test | cause | mend |
|---|---|---|
| The largest commands at a proxy: 292 MiB, where 281 are allowed | Three causes, below. | The product. |
| `test_a_job_that_holds_reads_up_is_named_with_its_key` named `HSET`. | A write that is put off for its cost counts among the reads. Six of the set-up's ten were late, which began the spell. | The hash is filled by small writes, of which none counts. |
| `test_a_zones_bidders_are_lost_with_it_…` lost its clients' results, or counted too few auctions. | The day began 3.5 s after its command, with 2 s of that for connecting. Seventeen Pythons need 4.6 CPU-seconds to start, on three CPUs. A generator that was stopped before it had connected woke after its start. | The benchmark's lead grows with the machines on each CPU. |
| The largest commands at a gateway: "s1 is down" | As [at a server](#the-largest-commands-at-a-server), but it had three CPUs for six busy threads. | It asks for six. A shard with under half of a core can still be declared down. |
| A test under TSan got `MOVED` for its first request. | There a shard takes 250 to 500 ms of CPU time over its first tablets. Two servers lost theirs during `init`, and got them back as the test began. | After a repair, the harness's `init()` waits until the map stays the same. Eight pauses during `init` did not repeat the failure. |
| `test_flushall_deletes_every_copy_…` under TSan got `UNCERTAIN` in other words, in 2 runs of about 35. | It [may be repeated](reviews-of-changed-tests.md#a-flush-under-tsan) when its time has run out between two rounds. But the last round has only 100 ms to commit, and under TSan its owner alone needs 40. In one of the two runs a server was also silent for 0.7 s, which is not traced. | Under the sanitizers, any such answer that comes after the flush's 1.4 s may be repeated. The optimised program must still say `OK` at once. |

### The proxy's peak again

The earlier mend had been made by reading, and was not enough. This time we repeated only the crowds, and took jemalloc's profile at each new peak.

- **An evicted connection kept its reply.** Eviction cleared its account and its output, but not the buffer that the socket had partly taken. That lasted until the end of the turn,
  and one poll of the cluster could fill the room again: 230 MB were in replies, under a limit of 116.
- **A crowd's buffers all grow in one turn,** and leave more free pages behind than the 64 MiB that trimming allowed for. Where records leave room, it now begins up to 128 MiB below the limit.
- **A large request was counted twice, and held three times:** by the session, by the library for its retries, and in the link's output while the server was slow to read.

| a proxy of 256 MiB on crowded CPUs: median and highest peak | slow readers, 20 runs | largest requests, 40 runs | the same, with the owner stopped for 80 ms of 105; about 30 runs |
|---|---|---|---|
| before | 234, 291 | 225, 282 | |
| the reply is freed | 191, 210 | 223, 265 | |
| and trimming is earlier | 195, 204 | 187, 282 | 217, 264 |
| and the third copy counts | | | 175, 243 |

The library's buffers are still counted by estimate, not measured.

## Reads at replicas in a move

`test_a_move_is_invisible_and_a_crash_loses_nothing` once showed node-redis five errors. The test was right, and is unchanged: [a move took a replica's address away](one-node-for-each-server.md#a-move-changed-the-replicas), as in 0.3.0.
It seldom showed, because a round writes before it reads, so the first `MOVED` has to meet a read. A client that never stops reading got errors in each run of 20 moves.
Asking what else could happen to a read at a changed replica found a second bug, with ioredis, before any test had. Both are mended in the servers.

Two set-ups relied on what they had not waited for or looked up. One now waits until every thread has the map; the other takes whichever listed replica lacks a slot.

We then ran the tests of libraries, gateways and proxies, and some of known issues, on crowded CPUs, and stopped some or all threads of one of their processes for 10, 30 or 100 ms about three times a second. None of 813 runs failed.
That is only about three runs of each of 247 tests, so it rules out frequent races and not rare ones. Of the scripts of open bugs, only the twelve that can fail a run were among them.
