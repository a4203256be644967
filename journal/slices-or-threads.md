# Bulk work: in slices, or on other threads

**Problem.** Moving 1 GB/s through a server is real work: at the donor a copy out of the log, a checksum and a `send`; at the filler a
`recv`, a checksum, a copy, an index insertion and a page fault. Any of it that runs on a shard delays requests.

All figures below are single runs of `./dev bench move` on a quiet 32-core virtual machine: uniform keys, a stock client at half of
saturation, two shards a server, no disks, four moves of about 500 MB. "Ratio" is p99 of the moving slots in the move over steady.
Identical runs differ by a third or more, so only the large differences mean anything.

**1. Everything in slices** (up to 5bff363). One 32 KB chunk a turn, socket calls included. Simple, and the shard's own priorities are
exact. But a system call cannot be made small and still be cheap. This is the baseline in [earlier-benchmarks.md](earlier-benchmarks.md).

**2. A relay thread** (1405957) does the sockets and checksums for the whole server. Shards only copy records out and in, 16 KB at a time,
and trade parcels with it through queues without locks.

| the relay runs | speed | ratio |
|---|---|---|
| on a spare core, yielding after every system call, 8 KB chunks | 244-340 MB/s | 2.0-2.4 |
| on a spare core, not yielding, 16 KB chunks | 403-534 MB/s | 1.5-1.8 |
| on the shards' cores, in the idle class | about 50 MB/s | the run timed out |
| on the shards' cores, in the batch class, yielding | no faster | the run timed out |

We had assumed that a shard at half of its saturation rate is idle half of the time, and that a low-priority thread could live in that half.
It is not so. At saturation requests come in batches; at half of it each pays for its own wake-up and system calls. A profile of the
target in a move showed it never idle, with 64% of its time in the kernel and under 15% merging. A thread in the idle class starves, and one
in any other class holds the core for a time slice: on smaller machines p99 went from 0.2 to 3 ms (with disks on, whose thread is in that class too).

**3. Both** (dca9a8d, kept). With a core to spare the relay has a thread. Without, the shards take turns to run the same code as a background
slice: 230 MB/s at a ratio of 2.5. What limits that is page faults, since the thread that takes them starves too. Letting the shards take their
own faults, on small pages, was slower still and timed out. So: **give a server one more core than it has threads.**

**Not built: merging on another thread**, into a private slot that is then swapped in. It would save the 15%, but needs a second kind of slot.

## How much of a busy turn

One slice a turn gave only 140 MB/s under 40-key auctions, whose turns are long. Giving background work half as much time as the turn's requests
took (f1da979) doubled that, but for single requests it gained little speed and took the ratio to 2.4-3.8. We settled on an eighth, and at least
one slice. That was wrong too, and so was "never idle": see [working only when idle](only-when-idle.md), which replaced it.
