# Timing requests without a clock read for each

**The problem.** Operators need latency histograms, and the dashboard a live p99. The plain way reads the clock twice a
request and adds to a shared histogram. One read of our clock costs 24 ns, and a shared counter would be the first cache
line that shards write in common on the request path. It would also measure the wrong thing: running a command takes
microseconds, and what hurts is the waiting around it.

**What we do.**

- A request that waits (every write, and any that is held) already had its arrival and its answer timed, for its
  deadline and the slow log. That duration now goes into a histogram too.
- A request that does not wait only adds one to a counter. After the turn's replies are *sent*, one clock read gives the
  time since the loop woke, and all of them are recorded at once with that duration. It is an upper bound for each, and it
  grows with the batch, as the clients' latency does.
- That same read starts the timing of the background slice; one more ends it.
- Nothing is shared. A scrape posts a task to each shard, which copies its figures between two requests; the HTTP thread
  does the rest. A shard that does not run the task within 2 s fails `/healthz`, which atomics could not have told us.

| step, by Google Benchmark at c8cec42, machine busy | ns |
|---|---|
| for each turn: a clock read and one record | 28 |
| for each waiting request: one record, in an unpredictable bucket | 15 |
| for each scrape: copying a shard's four histograms | 73 |

We did not compare whole servers with and without it: the machine's load was about 50, so the noise would have hidden
any difference of this size.

**Turned down, without building them.** prometheus-cpp's own histograms and registry, which are made to be shared between
threads; we use only its serializer. The benchmarks' `Histogram`, at 8 KB and more, is too large to send to three
coordinators four times a second; `LatencyCounts` has 29 buckets. Having the dashboard scrape each server would need the
browser to reach all sixty, from another origin, and would start every chart empty.

**What it misses.** Time in the socket before the loop wakes, including the wait behind a slice. So the slices have their
own histogram, and claims about moves rest on `gimbal bench`, never on these figures.

**Stalls are by the wall clock.** In a run of five unpinned servers with disks, through loading and two moves, with the
machine's load above 40, 125 of 60,699 slices took over 100 µs, and each server's longest took 13 to 22 ms. We take most of those
for preemption but did not prove it; the thread's CPU clock would tell, at a system call a slice, and requests wait either
way. That is why the alert counts slices over 1 ms, and only when they come every second.
