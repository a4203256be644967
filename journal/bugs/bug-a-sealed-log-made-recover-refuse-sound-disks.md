# A sealed log made `gimbal recover` refuse sound disks

- Row: none
- State: fixed
- Found by: earlier testing; it was mended in [the refused feature work](../the-refused-feature-work.md)
- Cost: load reports have the ends of sealed logs; not measured

This was known issue D7. A handover could not end, and the sealed owner reported its log to its end, with entries that no backup had. The coordinator's notes then expected those of every sound disk.

Now an owner reports what it has committed, and each sealed log's end caps the others' reports.
`a-sealed-owner-notes-only-its-commits` and `a-write-that-one-sealed-backup-lacks-is-not-missed` failed before the fix, with three seeds of three.
