# HSCAN no longer gives all fields at once

- Row: J102
- State: open
- Found by: a model that compared the releases' documents
- Cost: none

0.1.0 said that `HSCAN` gives a hash all at once, whatever its `COUNT`. Since 0.2.0 a hash of over 2 KiB comes in steps, once it has been written. A program that ignores the cursor then sees 10 of 5,000 fields.

Both kinds of program send `HSCAN key 0`, and a hash in pages does not record which release made it. So the old reply can only come back for every hash of up to 1 MiB.
That would break programs that follow 0.2.0, which scan to keep each step small, and whose `max-cost-ms` may refuse the whole. It was not done. The upgrade's steps now name the change.
`upgraded_hscan_no_longer_gives_all_fields.py` shows it.
