# epoll or io_uring

## The problem

An unpipelined request at saturation is 80% system calls: 63% `send`, 14% `recv` and 4% `epoll_pwait2`, in a profile of one server.
io_uring can replace nearly all of those calls with two a turn. Does that give the time back?

## What was built (87970aa, removed in eb6ceab)

Each client connection had one multishot receive into a shared ring of provided buffers, and all of a turn's sends went in one
submission (`SINGLE_ISSUER`, `DEFER_TASKRUN`). Peers stayed on epoll, whose descriptor the ring polled, since heartbeats must be
read out of turn. `GIMBAL_IO_URING=1` switched it on, and it fell back to epoll if the kernel refused the ring.

Three one-thread servers on three pinned CPUs of an otherwise idle virtual machine (AMD EPYC), 8 reads to a write, 96 in flight,
2 s a run. Thousands of keys a second, every run:

| | epoll | io_uring |
|---|---|---|
| unpipelined, glibc's allocator | 187, 167 | 186 |
| unpipelined, jemalloc | 184, 172, 186 | 179, 176, 190 |
| 40-key batches, glibc's allocator | 792, 725 | 740 |
| 40-key batches, jemalloc | 817, 806, 897 | 789, 777, 934 |
| p99 of reads at 150,000 a second, µs | 1,207, 2,302 | 1,605, 1,046 |

## Why epoll stays

**It is a tie**, within noise of about 10%. The guess that the calls were the cost was wrong: entering the kernel is small
(`do_syscall_64` is 1.5%), and the rest is TCP's work for each packet, which io_uring does just the same. On loopback that includes
the receiver's half, run inside the sender's call. For no gain we would have carried 300 lines, a library, and two paths to test,
since containers often forbid io_uring. What did help was [sending fewer packets](the-request-path.md).

The limits of this result: a real network card leaves less of that work in `send`, so the calls would be a larger share; and the
backend copied each request and reply once more than it had to, in order to fit under `Stream`.
