# A catch-up that would fit stops at one complete copy

- Row: 40
- State: open
- Found by: an independent model tester of the fixes
- Cost: none yet

With disks, a member came back to a slot of 70% of its memory, of which a third had been overwritten, and the owner crashed just then. The member stopped at 236 of 256 MiB, and the tablet stayed at one complete copy until the owner was back.

[The fix for a crash in a catch-up](bug-a-crash-in-a-catch-up-stops-all-writes.md) caused it: `WouldFillTheServer()` stops the changes at a sixteenth of room until two members have saved, even if the rest would fit. Before it this catch-up ended, while one that needed over 99% filled the server and stopped its writes. So that fix was kept.

Untried: having the donor tell how many changes are left. `tests/open/scripts/catch_up_that_fits_stops_at_one_complete_copy.py` shows it.
