# A hot slot made the files grow on a disk that was under twice as fast as its writes

- Row: H20
- State: partly fixed
- Found by: an independent model tester
- Cost: none; the disk has less to write

One slot of 44 MiB got 20 MB/s of overwrites, and the disk took 36 MB/s. The files grew by 34 MiB a second, with no alarm. The same writes over 64 slots stayed at 120 MiB. 3e19b13 does the same.

A sweep followed its slot's log to the end, and so saved every later write a second time. It ended only if the disk took twice that slot's rate, and no file could go until it ended.

The image of a complete copy now leaves out the versions from the first entry that is logged after its start, since a load applies those entries to the image anyway.
An incomplete copy is swept whole as before, because the records that it pulls are not logged.

`ASweepDoesNotSaveAgainWhatIsWrittenMeanwhile` in `src/disk/shard_disk_test.cc` fails without the fix.

A second tester showed what is left. A sweep gets only the part of the disk's speed that the writes leave. With 34 MB/s of writes to a disk of 36 MB/s, 43 MiB of data had 962 MiB of files after 40 s, and there was no alarm.
Sweeping ahead of the entries would keep the files short, but the disk would then fall behind and lack recent writes, which is worse. The only other cure is to slow the writes down, and a write never waits for a disk.
`tests/known/test_operations.py::test_files_keep_their_bound_when_writes_take_most_of_the_disks_speed` shows it.

The growth is no longer silent. A shard raises an alarm once its stream is over four times its share of `--memory`, or of its data if that is more, plus 32 MiB.
`FilesThatOutgrowWhatIsAllowedForRaiseAnAlarm` tests that. The files still grow.

Ending the run when the files pass their bound was considered too, and not built. The round would then have more of the disk, but until it ends the disk is stale. All three members have the same writes, so they would be stale together, and a power cut would lose data where today only space is lost.
