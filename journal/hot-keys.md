# Hot keys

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

In those runs the key's own closed loop got a fifth of its earlier rate or less, in five cases of six. On eight cores it lost nothing.

One key at 500,000 reads and 60,000 writes a second, on three servers of eight threads, needed no new code: any thread [reads any slot](reads-from-any-thread.md), and a turn's writes share one packet to each backup.
With 1,000 of Gimbal's clients it was served in full, with p99 of 1.7 to 2.5 ms for reads and 3.3 to 4.2 ms for writes.

**Stock clients miss that.** They use only the owner. With 1,000 of them one run had a p99 of 4.3 ms, and two fell seconds behind; the earlier program did the same. The likely cause, from the code: a read behind its own connection's
write to the slot goes to the slot's shard, to keep their order, and so does the next read behind that one. Once that shard is later than the gap between a client's requests, it gets them all.

A second series, of a later program and with 4,000 clients throughout, ran on a host that took 17 to 90 CPU seconds from each run, against 0.1 in the first.

- The closed loop had its rate back in five cases of six.
- From 1 s on, 0 to 1.7% of the others were late in two runs, and 33 to 46% in the most disturbed one. Before, it was 59 to 82%.
- **At 560,000 requests a second, Gimbal's clients fell seconds behind in all three runs, and 1% failed.** The earlier program served them with a p99 of 26 to 58 ms. The cause is not known.
  Stock clients fell behind in five runs of the six.

## What failed

The key inflates the mean, so all other servers are far under their share, where unevenness among them costs nothing. The balancer then piled their slots on one server, for the sake of a smaller map.
A step for evenness must now gain some.

## The rules in 0.4.0

### Finding and relieving them

`gimbal status` and the dashboard name the ten busiest keys that have 1,000 requests a second or more, so whoever may use the admin API sees those names.
The rates are estimated from one request in 32, by its first key. A key with under a 32nd of its shard's requests may be missed.

When a shard is 85% busy because a key has just become hot, or has been so for 3 s with hot keys, their server at once hands as much other work to the backups as the keys have brought, or all its other slots. That copies nothing,
and waits for no scan or repair. No backup is made more than 75% busy. The slots come back once the key has cooled. This needs the balancer to be on, and leaves out tablets that are being
copied or that an operator has just moved. `./dev bench hot-key` measures it.
