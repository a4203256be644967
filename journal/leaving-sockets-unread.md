# Leaving sockets unread

**Problem.** At twice its saturation a shard answered everything, and 9% of the saturation within 10 ms. A loader with 200 pipelines made nine lookups in ten late.
Both came from serving connections in turn: each waits for all the others.

**Design.** A server pays for packets, not for requests, so a refusal saves nothing. The only cheap thing to do with a request is to leave it in its socket, where it is joined
by others, and to answer them all in one send. So one `InputQueue`, in front of the run queue, decides which sockets are read. Its header has the rules. At an ordinary load short
requests pass it by, and cost no further system call. Nothing is refused, so order, ordered writes and the commands that must not be turned away needed no rule of their own.

## Who goes first

Three runs each, in turn, with up to seven clusters at once on a virtual machine of 32 cores. Lookups are 4,000 stock clients of one shard, with 10 µs added to each packet.
Auctions are `./dev bench overload --case auctions`.

| on time, % of saturation | lookups at 1.2x | at 2x | at 5x | whole auctions at 2x: stock; Gimbal's client |
|---|---|---|---|---|
| in turn, as before | 8, 7, 7 | 9, 9, 9 | 17, 15, 16 | not run |
| the connection that became ready last | not run | 70, 74, 89 | 58, 78, 80 | 17, 15, 15; 40, 39, 46 |
| **by rank** | 89, 87, 92 | 76, 73, 80 | 75, 80, 83 | 104; 100 (one run, with four servers, on a shared machine) |

Newest first is the usual advice, and is as good for single requests. But each server then picks other winners, and an auction needs all of its servers. Its code is in the history.

A server knows little of a client that another server knows too. The host's address is one thing. Among one host's connections we use their age, since a process connects
to all servers at about the same time. That also sends a client that times out and reconnects to the back. It does not hold for pools that connect lazily, so on the one host at the margin those fare as under newest first.

## What failed

- **A loader's first read.** A connection was known for a pipeline only after it had run 16 KiB, so 200 that began together all ran ahead of the lookups. A full read now yields before it runs.
- **Gimbal's client fled from servers that put it off**, to others that did the same: 1.35 attempts for a read. The last answer of a batch is a fresh one, so each server looked quick just after its turn.
  The client now remembers very late answers, and waits 1.2 s before it leaves one such server for another: 1.04.
  It has no such answer in a surge's first second, which costs 1.14 to 1.17. Pinging the other server first gave 1.14, and was removed.
- **We blamed replication** for the missing fifth at 2x, since writes that come in a bunch seem to be in a hurry. A longer link tick in an overload showed no gain for lookups on a noisy machine (58 and 59%).
  With 60 µs a packet, stock clients' auctions went from 91 to 104%, in one run each. Most of that fifth goes on answering 2,500 clients once a second.

## What it costs

- The clients that are put off wait about a second, where all used to wait 0.2 s. A closed loop with enough connections to queue for 4 ms is an overload too.
- Clients that close a connection after 0.1 s gain nothing: 47 to 51% at 2x, against 44 to 78% before. A hang-up is served at once, or such clients would use up the descriptors.
  `InputQueueTest.KnownIssueClientsThatReconnectGetMostOfTheSaturationOnTime` shows it, and is expected to fail. Its model gets only 9%, with a new connection costing as much as a read.
- A client that is put off waits for the map too, since a server cannot know what a socket holds without reading it.
- The promise of an answer within 2 s outranks the classes. A job that keeps more than 0.7 s of work in the sockets takes time from short requests.

## Classes

One shard, with 20,000 lookups a second. Their p99 without a loader wandered from 0.4 to 3.9 ms.

| pipelines of 1,000 writes | lookups' p99 before, ms | now | loader before, thousands a second | now |
|---|---|---|---|---|
| 1 | 7.0, 3.3, 1.5 | 3.3, 3.9, 0.9 | 106, 120, 136 | 88, 90, 120 |
| 16 | 13, 14, 11 | 2.1, 1.6, 1.1 | 194, 184, 190 | 150, 156, 200 |
| 200 | 76, 75 | 1.3, 2.6, 1.2 | 220, 239 | 212, 182, 172 |

**That did nothing for the reload of [the bad day](a-bad-day.md)**, where servers share CPUs. Each thread gives the job its idle time, and then waits for the CPU behind the others that do the same.
So a batch job now rests while short requests are late. With 15 servers on a few cores of a shared machine, one run each:

| | stock clients' auctions late, % | the job, thousands of writes a second |
|---|---|---|
| before | 58 | 226 |
| with classes | 62 | 206 |
| marked as batch (`--marked-reload`), and resting | 1.1 | 48 |

At first unmarked pipelines did not rest. On a machine that is crowded for other reasons, that makes them up to 32 times slower without their having asked.
But in `InputQueueTest`'s model 41% of the short requests then waited over 1 ms, against under 10% beside a batch job. [They now rest too](sharing-a-cpu.md), while the thread shares its CPU.

## As it stands

Three more runs in turn, on the same kind of machine. A late client's replies now wait up to 10 ms for its writes, so that they leave in one send.

| | before | now |
|---|---|---|
| lookups on time at 2x, % of saturation | 9, 11, 10 | 80, 87, 80 |
| `./dev bench loader`, 16 pipelines: reads' p99, µs (about 250 without) | | 795, 796, 734 |
| marked as batch: p99 over that without, of reads; of writes | | 1.27, 1.12, 1.09; **1.86, 1.31, 1.76** |
| the job, thousands of writes a second: unmarked; marked | | 160, 181, 173; 104, 162, 116 |
| a closed loop over 4,000 connections, thousands a second | 186, 195, 207 | 174, 219, 221 |
| its p99, ms | 65, 63, 62 | 571, 444, 367 |

Two results are unexplained. An earlier commit gave that closed loop only 31,000 to 34,000 a second, which we could not repeat on eight cores. And `./dev bench saturation` read
a fifth lower in these runs, where only the new program had a loader's cluster beside it. Four runs each in turn on a shared machine gave medians of 180,000 and 181,000 unpipelined, and 1.15 and 1.17 million in batches, but varied by a fifth.

## Does it cost throughput?

An independent generator ran against six servers, in three pairs of runs on a machine that ran nothing else. Only the first pair was free of stolen CPU time.

| millions of keys a second: 2720b7ab; d8710fe3 | saturation | capacity |
|---|---|---|
| **the first pair** | 2.81; 2.68 | 1.64; 1.84 |
| the second | 1.61; 1.81 | none for either |
| the third | 1.19; 1.61 | none for either |

In the first pair's search for capacity, one step of 2720b7ab, at 1.69 M, had a p99 of 172 ms. **A cost is neither shown nor ruled out.**

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

A thread shares its time among three classes of work, however many connections each has.

| class | which connections | gets |
|---|---|---|
| short | all others | whatever it needs |
| pipelined | those that have just sent 64 reads, 13 writes or 16 KiB at once; for Gimbal's client and the proxy, eight times that | the spare time, and at least about a tenth. On a thread that shares its CPU, less while short requests are late, as for batch jobs |
| batch | those of a [user with `batch`](../docs/installing.md#security), and those that have sent `CLIENT CAPA BATCH`, as the C++ client does with `Options::is_batch` | the spare time, in smaller pieces; less while short requests are late, but at least about a fortieth |

When short requests have queued for 4 ms throughout 50 ms, the thread is overloaded. It then keeps as many clients on time as it can. Every server favours the same clients: hosts take turns, once a minute, and a host's oldest connections go first.

The others should get `TRYAGAIN`. Instead their requests are left unread for up to about a second, which is a [known issue](../docs/known-issues.md#latency-in-moves-and-under-load) (O3), so **give clients a timeout of 2 s**.

**When a server's link is full**, it takes requests in the same order, but only as fast as the link carries their answers. A short request that it has not reached after 1.2 s gets `TRYAGAIN 200 overloaded`, and one of Gimbal's client or of a gateway after 0.6 s.
Once refusals have gone on for 0.7 s, the latter come after 0.1 s, and the hint is 1000.
Pipelines are only slowed, unless short requests are being refused. Batch jobs are never refused.

A class whose input has waited for 0.7 s gets more and more of the time, so keep a job's requests in flight below what the servers do in that time.
