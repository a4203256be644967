# What a repair costs on a shared CPU

**Problem.** Among the 60 servers of [the bad day](a-bad-day.md), a lost zone's repair filled the CPUs. A profile found two costs that were not the copying.

- The kernel paced bulk data one packet at a time, each with a system call, a timer and an acknowledgement. A server with no spare core now sends up to 16 KiB at once, or 2 ms of its pace if that is less.
- Such a server's shard could not sleep while its relay waited for bulk data's share of the time. It now stops watching the relay meanwhile.
