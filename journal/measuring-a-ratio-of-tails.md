# Measuring a ratio of tails

**Problem.** The goals are ratios such as 1.2x on a p99 of about 200 µs. A generator that pauses for 50 µs once in a hundred
requests decides the result itself, and one that waits for replies hides the stalls that we are looking for.

**The sending threads only send.** They spin, reuse their objects, and append 40-byte samples to a buffer that they swap with a
recorder on another core. Histograms for each period and window would have grown on the hot path, since the number of events and
their lengths are not known in advance. The recorder can also file a sample by when it was due, which a sender cannot know
until the period's end is published. Commands start through `popen`, which copies no page tables.

**The cost of a request is mostly the kernel's, and depends on the server** (4491fc2, one pinned thread, closed loop, load
average about 9):

| against | keys a second |
|---|---|
| three Redis nodes, 64 requests over 48 connections | 223,000 |
| four floor threads, unpipelined, one request on a connection | 98,500 |
| the same in batches of 40 | 540,000 |

We had aimed at 150,000 unpipelined, and expected the floor to be the fast case. The likely reason that it is not: its threads are
asleep when each request comes, and on loopback the sender pays for waking them. Offered 100,000 a second, that thread fell 110 ms
behind, all of it visible as send lag. So the benchmarks give the generator 14 threads, and print its lag beside every ratio.

**Keys choose their slot without a hash tag.** A benchmark needs a gigabyte in one range. Trying keys until one falls there needs a
table of all keys; tags are not what users send. CRC16 is linear, so four letters from a table of 16,384 steer any key anywhere.

**Staleness in 8 bytes a key.** Numbering writes is unsound: two that overlap may apply in either order. Allowing one write at a
time for each key would change the load on exactly the hot keys. So overlapping writes share a generation, and only earlier
generations are stale. The price is that a key is not judged any further once one of its writes has an unknown outcome.

**The control earns its place.** On a machine with a load average of 45, one move showed a p99 ratio of 7.4x, and its control 6.0x.

**A speed that was three times too high.** The first version took a move's size from `gimbal move`, which counts every copy that it
fills. `--new-backups` then appeared to run at 440 MB/s beside the default's 165, which gave it away. The size now comes from
the range itself.
