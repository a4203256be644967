# A backup between two restores undid the second

- Row: 192
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Cost: one or two more look-ups for each key that `--keep-newer` stores, and its notes outlast a flush: one for each slot, 32 KB of records or large collection that was restored. Not measured

Monday's backup was restored with `--keep-newer`, the scheduled backup ran, and Tuesday's was restored. Restoring the scheduled one then put Monday's values back, with exit code 0.

The scheduled backup has Monday's values under the versions that the first restore gave them. [The notes of J25](bug-separate-restores-hide-newer-data.md) made a live key count by the version of its contents, while the saved one still counted by its own. 0.2.0 has no notes, and kept Tuesday's out instead.

`IsAsNew()` now asks both for their origin. The note of the first restore is still in the slot, under the version that the backup saved.
That note lasts 30 days from the first restore unless a loss takes it. After that the saved record counts by its own version, as a backup of a client's write does.
Saving origins in backups would need no note, but would change their format.

At first a load still noted the saved versions. A second tester showed that a backup of a first restore then kept out a backup of a second. So a load notes its records' origins, which takes a look-up for each.

`test_a_backup_between_two_restores_does_not_undo_the_second` fails without the fix.

## Notes outlive their keys

A third tester ran random histories of backups and restores. Wrong results fell from 155 of 4,523 to none, and from 162 to 56 in those with flushes and large collections.

A flush dropped the notes, and deleting a large collection dropped its own, as if they served only live keys. An earlier backup of a restore then counted by its own version, and replaced a later one.
Now a note goes only when it expires. `TheEarlierStaysOlderAfterItsKeysWereRemoved` fails without that, and the tester's script went from 200 stale keys of 200 to none.

Two older tests required those notes to go at once, which was the bug. They now require that exactly the notes stay, and that they expire.

## What is left

- Once a note has expired or was lost, that backup still counts by its own version. `KnownIssueTheEarlierStaysOlderAfterThirtyDays` shows it. No rule over versions can mend that: a saved record with no note looks just like a client's write.
  Going by saved versions there would keep Tuesday's backup out after a backup of Monday's restore was restored. It takes origins in the file, and so a new format.
- Among the files of one command the tool chooses by saved version, so a backup of a restore beats a file with newer contents. `restore_of_two_files_prefers_a_backup_of_a_restore.py` shows it.
  Tried: a new command gave the tool the origin of each version that two files compete with, and the tool chose by those. The script went from 200 stale keys of 200 to none.
  But it carried the first point into one command. Restore Monday's backup, back up, lose the cluster again, restore Tuesday's, back up, delete the keys, and restore both new backups together:
  that gives Tuesday's values today, and gave Monday's with the change, since the second loss took the first note. It was dropped for that, and for the command that it added.
  Sending every file's record instead, newest first, was rejected unbuilt: an older one would revive a key whose newest had expired or was deleted in between.
