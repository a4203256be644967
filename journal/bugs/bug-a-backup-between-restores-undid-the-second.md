# A backup between two restores undid the second

- Row: 192
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Cost: one or two more look-ups for each key that `--keep-newer` stores. Not measured

Monday's backup was restored with `--keep-newer`, the scheduled backup ran, and Tuesday's was restored. Restoring the scheduled one then put Monday's values back, with exit code 0.

The scheduled backup has Monday's values under the versions that the first restore gave them. [The notes of J25](bug-separate-restores-hide-newer-data.md) made a live key count by the version of its contents, while the saved one still counted by its own. 0.2.0 has no notes, and kept Tuesday's out instead.

`IsAsNew()` now asks both for their origin. The note of the first restore is still in the slot, under the version that the backup saved.
That note lasts 30 days from the first restore, and goes if the slot is flushed or, for a large collection, with its key. After that the saved record counts by its own version, as a backup of a client's write does.
Saving origins in backups would need no note, but would change their format.

At first a load still noted the saved versions. A second tester showed that a backup of a first restore then kept out a backup of a second. So a load notes its records' origins, which takes a look-up for each.

`test_a_backup_between_two_restores_does_not_undo_the_second` fails without the fix.

## What is left

A third tester ran random histories of backups and restores. Wrong results fell from 155 of 4,523 to none, and from 162 to 56 in those with flushes and large collections.

- Once the older note is gone, an earlier backup of a restore counts by its own version, and replaces a later one. Noting origins caused that; `earlier_backup_replaces_a_later_one_after_a_flush.py` shows it. Untried: noting the saved version too, and going by that where a note is gone.
- Among the files of one command the tool chooses by saved version, so a backup of a restore beats a file with newer contents. `restore_of_two_files_prefers_a_backup_of_a_restore.py` shows it. Untried: sending each file's record, so that the server chooses.
