# After a second power cut, the decider of a recovery needed a slot twice

- Row: none
- State: partly fixed
- Found by: an independent model tester
- Cost: a decider that has no room for a slot twice folds up to 64 MiB in one step, and briefly holds a few times that beyond its `--memory`; unmeasured

Three servers had one slot of over half their memory. The power went, and went again during the recovery, when only its decider was complete. The next `gimbal recover` never ended, and writes got `OOM`. Nothing was lost.

A decider avoids a second copy by folding its new one into the complete one that it has loaded. It did so only if that was the very next copy, and ended no later than the new one began. An interrupted recovery breaks both conditions:

- The former decider's copy has some writes of that recovery, and a backup's unfinished copy has those and more. Once that is pulled, the two overlap.
- If a former backup decides, its own unfinished copy lies above its complete one.

Either way it pulled the whole slot from itself, beside the copy that it read.

A decider that has no room for that now folds in both cases. A pull would leave out the loaded records from the overlap, which may be of writes that were given up. So it folds only if the new copy replaces every one of them, and the outcome is then that of the pull.
Nothing is freed first, and the unfinished copies stay until the folded one has been saved anew. Where a second copy fits, nothing has changed.

`story/a-second-recovery-by-the-same-decider-ends` and `story/a-second-recovery-by-a-backup-ends` fail without that. `OverlappingCopies` in `slot_table_test.cc` shows that a write that was given up prevents the fold.

## What is left

A fold is one entry on the disk and one step of the shard, so it takes at most 64 MiB. With the 16 MiB that other folds may take, the tester's random power cuts under load still hung in both of two runs. With 64 MiB both ended, after 31 cuts in all, with no wrong key.
The decider still waits for memory in three cases: its own unfinished copy does not fit twice, since it pulls that from itself; the unfinished copies hold more than a fold takes; or it cannot rule out writes that were given up.
`known/a-second-recovery-ends-after-many-writes` shows the first, and is expected to fail. Starting the servers with room for the slot twice should end the wait, but was not tried.

Two other ways were considered and not built. Moving the old records into the new copy, as a member that returns does, takes the slot's only complete copy off the disk meanwhile.
Freeing the loaded copy needs another complete one that reaches as far, and there may be none.
There was no time for a further attempt at the three cases.

At b96584e, `tests/known/mended/server_does_not_start_after_cuts_in_a_recovery.py`, which cuts the power five times in a row under load, failed in three of nine runs on a busy machine. In one, `gimbal recover` had not returned after 120 s, and
another had no verdict after 200 s. No status was taken in those. In the third it was not the decider that waited. `gimbal recover` failed with "some slots are unavailable again", and a minute later the owner was complete,
but both backups were still filling, with nearly all of their memory used. So the slot had one complete copy. Its keys were not judged in those three rounds, and no other round had a wrong one.
That case [is fixed](bug-a-backups-loaded-copies-blocked-its-fill.md). The script still fails now and then because the decider waits, as in one of twelve runs after that fix: the writes of several short recoveries add up.

**Since [a recovery became one decision](../a-recovery-is-one-decision.md),** copies from the disks are carried on, and get only the changes; `a-second-recovery-ends-after-many-writes` now passes. What is left is a slot that does not fit twice, on two disks that are too old for just the changes.
`known/old-disks-get-back-a-large-slot` shows it, with 30 seeds of 30. With disks that are 2 s behind, and not 25 s, it passes.

[Thinning](bug-a-restarted-server-has-no-room-for-its-changes.md) does not help here. No donor can tell these disks their changes, and only one member is whole.
