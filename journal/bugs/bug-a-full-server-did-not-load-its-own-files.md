# A server did not load its own files with the memory that it had

- Row: D5
- State: fixed
- Found by: an independent model tester of disks
- Cost: a load that does not fit at first is repeated, one shard at a time and in up to 64 passes; so a `--memory` that really is too small is refused later. Neither time was measured

Servers of eight shards, 89% full, all exited with "does not fit in --memory" after `gimbal shutdown`. And after a crash just behind large deletions (D5) the files needed more than the data did.

Both came from one judgement: a shard gave up as soon as the shared pool was over its limit and it could clean nothing of its own. But the pool then also holds up to a third of garbage in each shard that has finished,
and data that the rest of some stream will delete.

Now the data does not fit only if what the files end with does not. `JointLoad` keeps the shards that have finished waiting, and lets the others clean their stores. Shards that still fail load again one at a time.
That load passes through the files once for each share of the keys' hashes, and halves the share whenever a pass does not fit, so it holds only that share of the doomed data.
It replaces the two passes that looked ahead for images after a gap, which mended one case of this.

- Cleaning fully at the end of each load would slow every start, and a store tolerates a sixteenth of garbage for as long as the pool has room, as it has when the first shard ends.
- Knowing each key's last write beforehand takes memory for every key. Shares take none.
- Shares of slots would not help a shard with one large slot.

Tests: `src/disk/joint_load_test.cc`, and `DoNotKeepAServerFromStartingThatCrashedBeforeItSwept`, which was an expected failure.
