# Cheaper writes

**Problem.** Under auctions on sixty servers, one write in nine keys added about two thirds to the servers' CPU. A profile of user time was flat: its largest entry had 5%, and most entries were cache misses of a thread that had just woken.
So we counted how often a shard sleeps, and removed wake-ups. The kernel's share was not profiled.

## What was changed

1. **Four peers for a shard instead of eight.** That has [its own entry](few-peers-for-each-shard.md).
2. **The sender runs a sleeping shard's turn** (24e94a0). Four in five multiplexed writes arrive at another shard's thread. Each woke its shard, and then the connection's thread for the reply.
   Now a thread that is about to sleep runs that short turn itself, sends included. It does not if it is polling, is more than a third busy, or has more than eight requests for the shard, since the two threads then do better side by side.
   We considered letting a visitor order a write under the shard's lock, and letting the owner write to the client's socket. Each would have made one more part safe for threads, and saved only one of the two wake-ups. Neither was built.
3. **Pings and commit points share packets** (d918f7c). A ping that is due within 25 ms leaves with the next entries for that peer, and its answer with their acknowledgement. This can delay the notice of a failure by up to 25 ms.
   The commit point of a quiet log leaves with the next ping, where the backup used to ask for it. The load report no longer has a timer of its own, which woke an idle shard 32 times a second.

## Measured

Three runs of each, in turn, with the changes as switches in a throwaway build. Sixty servers of five shards shared 32 cores, with `--busy-poll off`, under auctions of 40 keys at 150,000 keys a second, one in nine a write.
Each run lasted 2.5 s. The host took CPU time in the first and third, so only the second's latencies mean much.

| | servers' CPU for a key, µs | sleeps of a shard in a second | p99 of whole auctions, ms |
|---|---|---|---|
| a connection to each shard (7c6fe87), two runs | 109, 119 | 737, 696 | over 2,000 |
| multiplexed, before these changes | 111, 101, 106 | 626, 665, 651 | 13, 2.6, 5.8 |
| with four peers | 93, 91, 96 | 609, 611, 599 | 2.5, 2.4, 4.2 |
| and the sender runs the turn | 92, 87, 103 | 532, 539, 483 | 2.8, 2.4, 24 |
| and pings share packets | **86, 77, 86** | 462, 472, 465 | 6.1, 2.4, 3.4 |

Together they leave 0.76 to 0.81 of the CPU. **The second change alone is not shown to save CPU**: it took an eighth off the sleeps, and 5% off the CPU in the one quiet run, but the other two runs show nothing.
**So it was removed again.** It let a second thread use a shard's sockets, which is much to reason about for a gain that three runs do not show. The last row was measured with it.

**The goal of 0.6 of the old program is missed: this is about three quarters.** The old program could not keep up even with this rate, and a third run of it served nothing. An overloaded server
batches its requests, so its cost for a key is too low for a fair comparison, and we have no rate at which both kept up. At 500 keys a second for each shard, nearly every message wakes a thread.
A shard with real traffic sleeps far less often, and will gain less from all three changes.

## Pipelined requests

Pipelined requests had seemed 8 to 9% dearer since commands were metered. These are the instructions of an owner under callgrind, for pipelines of 32 and values of 200 bytes, one run each. Its clock was made coarse, so that no
budget ran out. The counts include the shard's timers, which add up to about a hundred.

| | `GET` | `SET` |
|---|---|---|
| before the meter (2cf2ea0) | 2,748 | 7,012 |
| with it | 3,277 | 8,207 |
| now, with the checks that scripts have added since | 3,155 | 7,983 |

The meter is only a part of the rise. The keyed hash added 140 to a `GET` and 210 to a `SET`, and the rest is spread over some twenty small functions. A request is now parsed, and its slot computed, once instead of twice,
which saved about 270, and the prefetcher finds an index table once instead of three times, which saved 70. Writing a reply's length backwards saved nothing. **Most of the rise remains.** A key is still hashed twice for a `GET`, at 127 instructions each time.
