# Separate restores hid newer data

- Row: J25
- State: partly fixed
- Found by: a review of the documented limits
- Cost: a hidden record for 30 days for each `SLOTLOAD NEWER` that stores anything, and a look-up when a large collection is deleted. Not measured

Two backups were restored with `--keep-newer`, the older first. Its keys got new versions, so the second restore took them for later writes.

The tool alone cannot mend that: the cluster is just as if a client had written those values, and then they must be kept. Keeping the saved versions would let a key's version go back, which conditional writes and fills rely on never happening.

## The fix

All the records of one `SLOTLOAD` get one version. So one hidden note, named after that version, keeps the latest of their saved versions, and `OriginOf()` goes by it. Any later write gives a key another version, and so protects it.

The latest is exact for a backup, which is a snapshot of its slot: no key had a write between its own version and that one. A note for each key would be exact for any file, but takes more memory than a small record does, just after servers were lost.

`test_separate_restores_keep_the_newest_in_either_order` fails without it. A server of 0.2.0 neither writes such notes nor reads them.

## What is left

A salvage has holes, so a stale key in it can share a note with a recent one, and then keeps a backup's value out. A partial collection is not filled up by a later restore either, since only the tool can join files.
Restoring a salvage alone needs `--no-backup`. `ASalvageIsExpectedToFailToMakeWayForALaterBackup` shows the first case. Untried: the tool could send a salvage's records one by one.
