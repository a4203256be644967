# A server refused to start on the files of its clean stop

- Row: H16
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a shard rewrites its files when the server's files might no longer load, and a stop waits for that, at up to 200 MB/s for each shard

Old data was deleted from one shard, and new data went to another. After `gimbal shutdown` no server started again with the same flags. A
shard replays its stream in order, so it needs the most that it ever held in it, and the shards load side by side. Peaks that never met
added up, and an idle shard kept such history for ever.

Each shard now knows the peak of the part of its stream that is still needed (`src/disk/history.h`), and tells the others through the pool
how far that is above its present data. When the server's data and all those excesses together pass the budget, the shards that have an
excess sweep until it is gone. A shard does not close its stream before then. A server with room to spare sweeps no more than before.

Loading the shards one after another was considered. It does not help when two of them have such a peak.

`PeaksThatNeverMet` in `src/disk/shard_disk_test.cc` has one test for a clean stop and one for a running server, and both fail without the
fix.

After a crash in the seconds before such a sweep ended, the files could still need more than `--memory`. That was D5, which [a load in shares](bug-a-full-server-did-not-load-its-own-files.md) has mended.
