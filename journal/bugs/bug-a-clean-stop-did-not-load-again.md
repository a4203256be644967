# A server refused to start on the files of its clean stop

- Row: H16
- State: partly fixed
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

After a crash in the seconds before such a sweep ends, the files can still need more than `--memory`. The oldest file can also begin with up
to 16 MiB that is no longer needed but is replayed. The server then refuses to start and changes nothing, and it starts with more `--memory`.
`KnownIssueDoNotKeepACrashedServerFromStarting`, beside the two tests above, shows it and is expected to fail.

A slot that was rewritten while it filled could also keep a server from starting after a clean stop. That had [another cause](bug-a-server-does-not-start-after-cuts-in-a-recovery.md), and is mended.
The second try of a load, which that entry describes, does not help here, and the test above still fails with it. It leaves out only images, and here the deleted data is in the entries after a copy's last image.
To leave those out a load would have to know each key's last write beforehand, which takes memory for every key. That was not built.
