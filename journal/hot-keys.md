# Hot keys

**Passing connections on (6a71715f to b842daa7) is not in the product.** It won every paired run, but in its one full run of the tests an innocent client of a full server was closed, and a crowd at the proxy took over 60 s.
The host took a quarter of the CPU time then, so the cause is unproved. Run `test_client_memory.py` and `test_proxy.py` with and without it on a quiet machine before bringing it back.

**Problem.** One key at twice what its shard can serve made 94% of the auctions for *other* keys late, among twelve servers. The balancer began after 3 s, because it goes by rates that are
smoothed over seconds, and waits for them to last. It then left 26 slots beside the key, since it cuts a range only in steps of 1.5% of the mean work, and the key had inflated that mean. So 6.5% stayed late.

**Choice.** The key stays, and its server hands its other slots to their backups.

- **Finding them.** A shard already sampled one request in 32 for `OBJECT FREQ`. That sample now also feeds a Space-Saving table of 32 keys, which goes out with each latency report, four times a second.
- **When.** A shard is 85% busy, and hot keys are a quarter of its work. One report is enough, since a handover copies nothing and is as cheap to undo.
- **How much.** Busy time shows nothing beyond saturation. So the server gives up as much work as the keys have brought, which puts it back where it was, or else all that it owns.
  No backup is taken past 75%: under Zipf keys near capacity, one server is always the first to saturate, and emptying it would saturate the rest.
- **No way back.** A few costly requests look like little work, so the other goals would return the slots in 3 s. The server takes nothing until a minute after it was last saturated, or until the key cools.

The metrics count hot keys by server and do not name them, since `/metrics` is promised to show no keys.

## What it gains

`./dev bench hot-key --seconds 5`, on a quiet machine of 32 cores; three runs of each program in turn. The later one also has [overload control](leaving-sockets-unread.md).

| 4,000 stock clients saturate one server of six | before | after |
|---|---|---|
| by reads: other auctions that are late, from 1 s on | 65 to 68% | 0 to 0.14% |
| the last tenth of a second with over 10% late | not within 5 s | 0.5, 0.5 and 0.6 s |
| by writes: late from 1 s on | 67 to 70% | 0, 0.5 and 1.4% |
| the last such tenth | not within 5 s | 0.5, 2.7 and 3.6 s |

In those runs the key's own closed loop got a fifth of its earlier rate or less, in five cases of six. On eight cores it lost nothing. The benchmark then asked for [more connections than it could open](a-bad-day.md#four-faults-in-the-benchmarks), which may be why.

One key at 500,000 reads and 60,000 writes a second, on three servers of eight threads, needed no new code: any thread [reads any slot](reads-from-any-thread.md), and a turn's writes share one packet to each backup.
With 1,000 of Gimbal's clients it was served in full, with p99 of 1.7 to 2.5 ms for reads and 3.3 to 4.2 ms for writes.

**Stock clients miss that.** They use only the owner. With 1,000 of them one run had a p99 of 4.3 ms, and two fell seconds behind; the earlier program did the same. The likely cause, from the code: a read behind its own connection's
write to the slot goes to the slot's shard, to keep their order, and so does the next read behind that one. Once that shard is later than the gap between a client's requests, it gets them all.
`ServingTest.KnownIssueReadsStayAtTheirThreadOnceTheirConnectionsWriteHasEnded` shows that chain, and is expected to fail. It does not prove that the chain caused these runs' delays, and it says nothing of Gimbal's client.

A second series, of a later program and with 4,000 clients throughout, ran on a host that took 17 to 90 CPU seconds from each run, against 0.1 in the first.

- The closed loop had its rate back in five cases of six.
- From 1 s on, 0 to 1.7% of the others were late in two runs, and 33 to 46% in the most disturbed one. Before, it was 59 to 82%.
- **At 560,000 requests a second, Gimbal's clients fell seconds behind in all three runs, and 1% failed.** The earlier program served them with a p99 of 26 to 58 ms. The cause is not known.
  Stock clients fell behind in five runs of the six.

## What failed

The key inflates the mean, so all other servers are far under their share, where unevenness among them costs nothing. The balancer then piled their slots on one server, for the sake of a smaller map.
A step for evenness must now gain some.

## Why 4,000 clients fell seconds behind

The hot slot's thread runs every write, and at a backup every read that must wait for one. Seven other threads send it those, and were under a third busy. But its turn gave their requests
the same 200 µs as its own sockets, whose packets cost ten times as much for a request. So what had already been accepted queued until it timed out, and the retries kept it so.

Short requests from other threads now get a budget for each thread, and so does a crowd in the ready lane. The hot thread's own clients then wait instead, in their sockets, where waiting is cheap.

`./dev bench hot-key --cases rate/gimbal rate/stock --seconds 4`, with switches in one build. One run each, on 32 cores whose host took about 3% of the time. That build also gave pipelines the larger budget.

| 560,000 requests a second | failed | reads' median; p99, ms | writes' |
|---|---|---|---|
| Gimbal's client, as it was | 14,308 | 885; 3,940 | 1,249; failed |
| with no overload control | 7,327 | 868; 3,776 | 1,153; failed |
| with fewer second attempts and maps | 4,595 | 668; 4,051 | 1,112; failed |
| **with the larger budget** | **0** | **29; 227** | **35; 851** |
| with that, and fewer second attempts and maps | 0 | 26; 179 | 33; 859 |
| stock clients, as it was | 436,498 | 3,509; failed | 3,558; failed |
| **with the larger budget** | **0** | **3.4; 837** | **7.4; 833** |

The rate is now served, but not on time: the hot thread is overloaded, and puts its own clients off.

**Two wrong guesses**, from an earlier series in which 25,000 to 37,000 requests failed whatever we switched. One was that clients keep reading at backups because pings do not see a held read;
making them leave such a backup changed nothing. The other was [the client's own backlog](one-budget-for-repeats.md#a-client-that-is-late-itself).

## Passing connections on

The hot thread's writes cannot move, but its sockets can. A thread that is overloaded now gives connections away until it is under 90% busy. A connection goes only when it is at rest, with no request, reply or transaction under way.
Each thread under 85% offers one place at a time, so one that stalls gets one connection at most. It offers none near its limit for clients' memory, so 4,000 TLS clients need a `--memory` of about 4 GB for this.

`CLIENT KILL` asks the threads at different moments, and could miss a connection that moved between them. So none leaves while it runs, and one that is under way counts as its new thread's.

`./dev bench hot-key --cases rate/stock rate/gimbal --seconds 4`, three runs of each in turn, on a quiet machine of 32 cores. No request failed.

| p99, ms | stock: reads | Gimbal's client: reads | its writes |
|---|---|---|---|
| connections stay | 698, 44, 65 | 133, 54, 60 | 828, 845, 947 |
| **they are passed on** | 442, 6.7, 8.1 | 82, 52, 32 | 88, 55, 62 |
| an earlier series: they stay | 779, 695, 507 | 131, 156, 129 | 839, 936, 896 |
| passed only to threads under 50% busy | 758, 680, 691 | 48, 54, 56 | 837, 848, 820 |

**A wrong guess** set that first limit: that the other threads were a third busy. Once the rate is served, the owner's are 70 to 95% busy. That is what binds now: in the run with 442 ms, two threads stayed overloaded and only 186 connections found a place.
