# Giving way to other threads

**Problem.** In [the bad day](a-bad-day.md), where servers share CPUs, an unmarked bulk reload made 13% of auctions late. Classes of work had done nothing for it.

**Cause.** Twelve shards on four CPUs together waited 0.5 s a second for a CPU when steady, and 6.7 s in the reload, while their context switches fell from 21,000 a second to 7,000.
A shard with a pipeline to run never sleeps, and the kernel lets it keep its CPU until a tick, 4 ms apart here. The shard puts its own short requests first, but not those of the shards that queue behind it.
An auction's write meets three such queues.

**Choice.** A shard that has worked for 150 µs, and has work left that can wait, calls `sched_yield`. That covers pipelines, batch jobs and background work; loading a disk does the same.
With a CPU to itself it costs one system call. A shard that has lately waited for its CPU, and has short requests, also gives pipelines only one read of 4 KiB in a turn.
No CPU is left idle, so a pipeline on a machine that is crowded for other reasons still gets a share.

## What each change gains

The reload alone, for 2.1 s, with twelve servers on four CPUs of a shared machine (Linux 7.3), and 30,000 keys a second. The variants were switches in a throwaway build, and took turns in one cluster.

| | stock clients' auctions late, % | the job, thousands of writes a second |
|---|---|---|
| *first series* | | |
| before | 63, 58 | 182, 206 |
| a time slice of 300 or 100 µs from the kernel, alone (clusters of their own) | 63, 54 | 188, 236 |
| yielding | 5.8, 2.0 | 178, 248 |
| yielding, with a slice of 100 µs | 5.0, 0.5 | 212, 237 |
| *second series, on a quieter machine; all yield, with that slice* | | |
| nothing more | 1.4, 0.7 | 249, 256 |
| yielding after any work | 0.7, 0.7 | 241, 270 |
| reads of 4 KiB | 0.9, 0.1 | 229, 272 |
| **one such read in a turn** | **0.5, 0** | **164, 190** |
| one of 2 KiB | 0, 0 | 126, 127 |
| one of 4 KiB, and resting like a batch job | 0, 0 | 180, 183 |

## What failed, or was left

- **Short time slices alone** did nothing, though we expected the kernel to preempt sooner. They are kept because recent kernels charge a yield with the rest of the slice. That cost, beside a program that never yields, was not measured.
- **Resting** was no worse here, but can make a pipeline 32 times slower where the lateness is not its doing.
- **We suspected the balancer** of the other events. It does follow a reload's writes with moves, and gathers ranges while a zone is away. What that costs was not measured.
- With `--busy-poll off` a shard did not measure its wait for a CPU at all. It does now, but its fills still do not slow down for that.

## Repairs do not give way

The check from outside then [found the cost](judging-from-outside.md) that we had not measured. Beside four programs that spin on its four cores, a repair after two kills took over 60 s, where it had taken 13 to 37.
The yields and the short slices each caused that by themselves. A shard now does neither while it has a part in a repair, which then took 15, 28 and 33 s.
