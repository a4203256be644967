# An old salvage kept a backup out

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: after a further recovery, or with a salvage of 0.2.0, keys that were deleted before the cut come back from the backup

A restore skipped a backup's keys from before a salvage's cut, since the slot still had those writes. After a second loss it did not, and none of 100 keys came back.

The cut of a recovery is forgotten when its void shrinks, but its epoch stays, and `SLOTSYNC` gives it. So a salvage's label now has its tablet's epoch. A recovery takes two epochs, and the cut is trusted only if the slot's last recovery is no later than that.
In doubt the backup's keys are restored. The test, `test_a_salvage_keeps_a_backups_older_keys_out_only_until_the_next_loss`, has both sides.
