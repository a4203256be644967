# A crash in a catch-up stops all writes

- Row: none
- State: open
- Found by: an independent model tester of the latest fixes
- Cost: none yet

A slot took 70% of a server, and 60% of its keys were overwritten while one member was away. The owner crashed as that member came back. The member went to 255 of 256 MiB, and every write to its tablets got `OOM` until the owner was back. Without disks the tablet then stayed at two copies. No data was lost.

By reading, a member may thin its old copy only while two others are complete, but `AdmitBesideOldCopy` lets the changes in all the same, so they take the last byte. Thinning also runs only as changes are merged, so it does not begin when a second member is complete again.
The program from before thinning has this too. No fix has been tried. `tests/open/scripts/crash_in_a_catch_up_stops_all_writes.py` showed it in 3 runs of 3.

## Leads that were not confirmed

- A rollback to 0.2.0 in the middle of such a catch-up left writes at `OOM` in 3 runs of 12.
- SIGUSR2 in the middle of one gave no exit within 25 s in 10 runs, nine of them beside a small spare server.
