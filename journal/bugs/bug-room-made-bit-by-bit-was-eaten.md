# Room that was made bit by bit on a full disk went to the server's own files

- Row: D3
- State: fixed
- Found by: an independent model tester
- Cost: availability. After a failed write a disk stays stale until it has free space for 1.25 times the memory that the server's data takes, though somewhat less might have done. After failed rounds under heavy writes that is up to 3.75 times

Other files filled a disk, and were then removed, 25 MiB every 2.5 s. The server ended with 561 MiB of files for 48 MiB of data, and never caught up, not even after a restart.

After a failed write no file may go until one run has swept every copy. A new run began each second, took whatever room there was, failed, and left its files.

The scribe now writes nothing after a failure until the folder has room for a whole round, of all the server's shards, and a quarter more. The alarm names that amount. No more files are removed than before.
The tester's case ends with 48 MiB of files. `CatchesUpOnAFullDiskWhereRoomIsMadeBitByBit` in `src/disk/shard_disk_test.cc` fails without the fix.

A tester found that this left shards behind for good: the first to try took its part of the room, and the others still demanded room for all. Once one shard has found the room, each of the others now tries once without looking.
`AShardCatchesUpInWhatAnotherHasLeftOfTheRoomForBoth` tests that.

A failing shard that had no copies left needed no room, and so counted as having found it, each second. The others then tried without looking, and took each bit of room again. Such a shard now tries by itself, and tells the others nothing.
`AFailingShardWithNoCopiesFindsNoRoomForTheOthers` fails without that.

A round can still fail, and its files then stay: if the writes meanwhile take more than that quarter, or if something else takes the room, such as another server on the same disk.
By reading, a restarted server also tries once without looking, and a disk that fails again and again for another reason still collects such files.
We did not try to remove the files of a failed round. They can hold the only image of a copy that was pulled meanwhile, which its donors have let go of.

A shard now [starts afresh](../fresh-starts-and-unattended-recovery.md) once two other disks have its tablets. That left the bug where two of a tablet's disks are full at once, under heavy writes (D3).

A shard now learns from a round that failed (`src/disk/catch_up_room.h`). It waits for 1.25 times the data more, and after a second failure for 2.5 times, but only for as much of that as its present writes would fill in twice that round's time.
Sweeps keep up with the writes byte for byte, so that suffices on a disk that is twice as fast as the writes; a slower one is [another bug](bug-a-hot-slot-makes-files-grow-on-a-slow-disk.md). A larger fixed margin would keep a quiet disk stale for nothing.
`CatchesUpThoughHeavyWritesTakeEachBitOfRoom` was the expected failure, and `WaitsForMoreRoomAfterAFailedRoundOnlyWhileTheWritesGoOn` tests the way back.
