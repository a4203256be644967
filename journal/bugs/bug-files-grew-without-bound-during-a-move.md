# Files grew without bound during a move

- Row: H20
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a filling shard sweeps faster than 25 MB/s if it logs faster; a shard whose stream is over three times its data sweeps up to 1 MiB in each turn, even when it is busy; the effect on latency is not measured

Ten megabytes of data had over a gigabyte of files. A filling shard's sweep was held to 25 MB/s, and it follows a slot's log to the end, so
it never ended in a slot that was rewritten faster than that.

The rate now limits only sweeping that no write has paid for. A sweep may always save a byte for each byte logged, and one that has already
saved as much as its slot had at the start is not limited at all, so it catches up. A shard that is never idle had the same fault, since it
gives the background only a sixteenth of its time. There the sweep now becomes urgent when the stream is too long.

The two `ShardDisk` tests in `src/disk/shard_disk_test.cc` fail without the fix.

Sweeps still give way to entries while the disk has a long backlog. So by reading, a disk that is only just fast enough for the entries
alone lets the files grow.
