# The way back to 0.1.0 loses later writes

- Row: J18
- State: open
- Found by: a review of the documented limits
- Cost: none

0.1.0 refuses data files of format 3, so the way back uses copies from before the upgrade.

We tried to carry the later writes back in a backup. 0.1.0's `restore` refuses that too, even with a single string in it. That program is released and cannot be changed, and it has no lists, sets or sorted sets, so no way back can keep every write.
An export of strings and small hashes in format 1 could keep those, and has not been built.

`way_back_to_0_1_0_cannot_keep_later_writes.py` shows it.
