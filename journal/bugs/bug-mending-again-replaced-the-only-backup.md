# Mending a slot again replaced its only backup

- Row: none
- State: fixed
- Found by: an independent model tester of the documented steps
- Cost: one backup of the cluster for each slot that is mended

The documented script stopped after it had emptied the slot. Run again, it replaced its backup with one of the empty slot, and exited with 0.

It now takes no backup while the slot's file exists, and renames that file only after the restore. `tests/test_mending.py` stops it before the restore, and fails with the earlier script.
