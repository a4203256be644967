# Faulting pages in, and giving them back

## The problem

A move pours about 1 GB/s into one server and frees as much at another, and no shard may wait for the
kernel meanwhile. Yet resident memory has to follow the data, so faulting the budget in at the start
is not an option.

Some of what follows has changed since: freed pages are now kept for a while, a move no longer waits for them to go back, and the reserve for bulk data is larger.
See [bulk data off the shard](bulk-data-off-the-shard.md).

## Huge pages or small

Measured with a small test program, over 1 GB, in a busy virtual machine:

| | huge pages | 4 KiB pages |
|---|---|---|
| random read | 172 ns | 320 ns |
| giving back, 2 MiB a call | over 70 GB/s | 14 GB/s |
| faulting in, one thread | 0.48 to 0.84 GB/s | 1.2 to 2.5 GB/s |
| two threads | 0.8 to 1.1 GB/s | 1.2 GB/s |
| four threads | 1.5 to 1.8 GB/s | 1.7 GB/s |

In the store, `Find` took 950 ns on huge pages and 1,220 ns on small ones. So huge pages it is, from
4 MiB into an arena and in budgets from 512 MiB; below that, rounding up costs too much.

The surprise was the third row. We expected huge pages to fault in faster. Some did, in 0.35 ms, but
most took about 4 ms, presumably because the host had to find the memory too. One pager thread
(bac5d6b) therefore held a copy into 60 large slots to 0.4 to 0.5 GB/s, with merges that stalled for up
to 8.8 ms. With three helpers that fault side by side when the pager is behind (e5a5d59), it ran at 1.2 to
1.4 GB/s and the longest merge took 0.3 ms; into 16,384 small slots, at 1.65 GB/s. That commit also made
merging faster and `Warm()` more patient. With more threads than cores on the machine, it fell back to
0.3 to 0.6 GB/s.

## No waiting for the pager

The pager runs at idle priority, so it may be stopped anywhere for any time, and a shard must never
need anything that it holds.

- It faults by touching pages, which locks only that mapping. `MADV_POPULATE_WRITE` would hold the
  lock that a shard's `malloc` needs in order to grow the heap.
- It gives back one huge page at a time from the far end of the reserve, with a pause between. If a
  shard grows into that very page, it steps over it rather than wait. The stress test reaches this
  only now and then; with `madvise` slowed by 1.5 ms it did six times in three runs, and lost nothing.
- `Warm()` holds bulk work back until the reserve is there, but gives up after 100 ms without a sign of
  the pager: on a machine with no idle core, a move would otherwise never end.

The reserve is an eighth of the arena, from 64 KiB to 4 MiB, plus what the arena grew by in the last
40 ms or so, plus 6 MiB while bulk work asks.

## Small pages, where a huge one would stall a shard

With no spare core the pager runs on a shard's, and the kernel does not interrupt a fault. On a machine that hands freed memory back to its host, a trace
showed single gaps of 4 to 7 ms in the target's turns, one for each huge page. We had not seen how bad that was, because most of our runs had a spare core or memory
that had been used before.

The pager now times its faults. If it shares the shards' cores and one of the last 128 was slow, bulk data gets small pages, and the pager gives way after every eight (6702cff).
Uniform keys at 300,000 a second, two moves of 300 MB, old and new in turn:

| | moving slots' p99 in the move, µs | the same when steady | MB/s |
|---|---|---|---|
| huge pages | 5,241, 5,836, 5,617 | 202, 257, 186 | 145, 155, 159 |
| small pages | 346, 340, 442 | 893, 178, 186 | 206, 264, 291 |

That is still about twice the steady p99. The moved data stays on small pages until the kernel joins them up; what that costs later reads was not measured. Small pages always would be
simpler, but would charge every server that has no spare core. So ordinary growth still faults huge ones, and can stall such a server. The switch takes the process's memory lock for a moment, twice a move.

Shards that are not pinned [turned out to need the same](crowded-machines.md), however many cores are spare.

With spare cores, seven helpers instead of three gave 1,174 and 1,021 MB/s against 790 and 1,050 on such memory. That is too close to call, and they stay at three.

## A move that did not finish

A move counted as done only when the former members had given their memory back. On saturated servers of one core, an independent check had one that did not end in 45 s (6c1fa52). Its last tablet had settled after 7 s,
and it then showed `finishing`. The logs do not say what it waited for.

| | the longest move of that check | |
|---|---|---|
| wait for the pager only while it gets on (30263c1) | 21 s, 17 of them finishing | Our first guess: the pager needs an idle core, and stopping that thread does give an endless wait. It was not the whole cause. Probably the shard's own compacting, which gets only a small share, could not keep up with the holes that writes made. |
| **bound the whole wait**: 5 s, and 2 s for each GB moved (1122e76) | 9.4 s, 5.1 of them finishing | It needs no theory of the cause, and is less code. |

The price is that on a saturated server "done" no longer means that the memory is back, which the move's result then says.

## The program's own pages

A ten-minute run had one request wait 110 ms while the servers' logs showed nothing at all. We suspected code that the kernel had dropped from memory, since this machine is set to page out what has lain
idle for a minute. An idle server then lost no page in 280 s, so **that was probably not the cause**. But a store that fills its machine invites it, and the code of a move is just what lies idle for hours. So a server now
locks its code, which makes the whole program resident: under 5 MB, shared by all its processes.

## Limits

- With no idle core, shards take their own faults, and here one can cost 4 ms. Leave the process a
  core that its shards do not fill.
- Descriptors come from `malloc`, so a shard still takes about 500 small faults while it merges 730 MB.
- Pages on their way back do not count against `Room()`. If the pager is starved while one shard
  shrinks and another grows, resident memory can pass the budget until it runs.

## Idle threads and a killed process

On a starved machine a killed server once kept its sockets for 6 s. Threads share one table of descriptors, which is closed by the last of them to exit, and
a thread of the idle class needs an idle core even to do that. Peers and coordinators take a closed connection as the quick proof of a crash.

The pager and its crew now leave that table as they start (`store/paging/idle_thread`). With a server and 16 busy loops on two cores, a client
saw its connection close 10, 11 and 15 ms after the kill. Before, in three runs of three, it was still open when we gave up after 4 s.
The price is that a successor can now take the ports while the old process still has its memory.
The process itself still could not end, so these threads [have since left the idle class](bugs/bug-pings-starved-the-failover-of-many-tablets.md), and that file is now `background_thread`.
