# A hot slot makes the files grow on a disk that is under twice as fast as its writes

- Row: H20
- State: open
- Found by: an independent tester
- Cost: none

One slot of 44 MiB got 20 MB/s of overwrites, and the disk took 36 MB/s. The files grew by 34 MiB a second, with no alarm. The same writes over 64 slots stayed at 120 MiB. 3e19b13 does the same.

A sweep saves every later write to its slot a second time, so it ends only if the disk takes twice that slot's rate, and no file can go until it ends.
The tester suggests that it export only the versions up to the commit point at its start, with care for incomplete copies, whose pulled records are not logged. That has not been tried.

`tests/known/scripts/files_grow_on_a_disk_under_twice_the_write_rate.py` shows it.

`test_the_files_stay_bounded_under_overwrites` failed in one of three runs beside the other tests, with 166 MiB of files where it allows 80. That may be this bug: it wrote 200 MB in 2.5 s, and sweeps wait while the disk has a backlog.
The cause is not confirmed, and the test is unchanged. Twelve copies of it at once all fail, at 3e19b13 too, since the shutdown is then refused for a slow disk.
