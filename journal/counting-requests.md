# Counting commands, errors and hot keys without slowing requests

**The problem.** An operator could not see that requests were failing, which commands took the time, or which key was hot. The Redis exporter's usual panels were empty, and it
showed no key as expiring. Redis reads the clock twice for each command to fill them, and [one read costs us 24 ns](timing-requests-for-free.md).

## What we do

- **Errors are counted where a reply becomes final**, by its first byte. Counting them where they are written was turned down, because a request may run several times and its earlier replies are thrown away.
- **Commands, hits and misses are counted in the run that is final**, under the shard's lock, which the run holds already. Nothing is shared between shards.
- **Each command's time is sampled.** Its first 64 calls are all timed, so that a rare command has an exact figure. The share then falls to one call in 128. The gaps vary, because a fixed gap would keep in step
  with a client that repeats a cycle of requests. The [work meter's estimate](one-meter-one-budget.md) would have been free, but it cannot show that a command is slower than we think.
- **The same samples find the hot keys**, with 16 counters in each shard. The algorithm of Misra and Gries never counts more samples than there were, so even traffic shows no hot key. Space-Saving errs the other way, and would always name some.
- **Each slot counts its keys that have a deadline** as they are stored, so `INFO` reads no records. A move's bulk path counts them too.
- **The dashboard's figures travel in the latency reports** that shards already send.

## What it costs

These are the instructions of `Session::Dispatch`, which takes a parsed request to its reply or its log entry. Callgrind counted them in a real server, over 20,000 pipelined requests with values of 200 bytes.

| instructions for each request | before | after |
|---|---|---|
| `GET` | 1,765 | 1,877 |
| `SET` | 2,736 | 2,795 |

They leave out parsing, the socket and replication, which did not change. We did not compare throughput, because the machine was far too busy to show a difference of this size.

## What it misses

A sample is timed by the wall clock and stands for over a hundred calls, so one that the kernel interrupts inflates its command's time. A command that looks a key up twice counts two hits. Commands inside a transaction or a script are not counted apart.
