# A rebuilt map took the shortest log, and lost a write that had been shown

- Row: none
- State: fixed
- Found by: an independent model reader of the recovery, during [the refused feature work](../the-refused-feature-work.md)
- Cost: a write that got no answer takes effect more often after etcd is lost

An epoch inherited a pending entry and showed it to a client. No disk had that epoch, its earlier members had stopped cleanly, and etcd was emptied. After `gimbal recover` the key had its old value. Real servers lost the write too.

If all logs are whole, the cut took the shortest unless the map knew of a later epoch. A map that is made anew knows of none, though there may have been any. Now the longest log counts there.

`a-rebuilt-map-keeps-what-a-lost-epoch-inherited` failed before the fix, with three seeds of three. `test_a_write_that_only_a_lost_epoch_showed_is_taken_from_the_longest_log` does the same on real servers.
An older story demanded that a rebuilt map drop a write which only one backup has. On the disks that is the same case, so `a-rebuilt-map-spreads-what-only-one-backup-has` now demands that every member has it.
