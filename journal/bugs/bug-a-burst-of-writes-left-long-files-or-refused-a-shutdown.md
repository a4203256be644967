# A burst of writes left long files, or got a shutdown refused

- Row: none
- State: fixed
- Found by: a test that failed now and then
- Cost: after such a burst a clean stop takes one round of sweeps longer, at up to 200 MB/s for each shard; `gimbal shutdown` takes 10 s to refuse a disk that hangs

`test_the_files_stay_bounded_under_overwrites` writes 200 MB over 1 MB of data as fast as it can, and then shuts down. It failed in one of three runs beside the other tests, with 166 MiB of files where it allows 80.
Twelve copies of it at once all failed, at 3e19b13 too, since the shutdown was refused for a slow disk.

Sweeps wait while the disk has a backlog, so that the entries get through. A burst that keeps the disk busy therefore leaves them behind, and a stop right after it closed the stream as it was.
If the disk was more than 1.5 s behind, the coordinator refused the shutdown, although the disk would have caught up moments later.

A shard whose stream is over three times its data now ends one round of sweeps before it closes. `gimbal shutdown` asks again for up to 10 s while a disk is only slow or catching up.

`ACleanStopAfterABurstOfWritesLeavesShortFiles` in `src/disk/shard_disk_test.cc` and `test_a_shutdown_waits_for_a_disk_that_is_only_behind` fail without the fix. The test that showed it is unchanged.
