# A WATCH hid a lost slot

- Row: none
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: none

In a lost slot, `WATCH` got `OK` and `EXEC` nil, both at once. A loop that starts over on nil made 5,000 rounds a second, and saw no error. `EndFailedWatch` treated `CLUSTERDOWN` like `TRYAGAIN`, which comes only after a wait. No release had this.

The `EXEC` now gets [an error that names the loss](bug-a-failed-watch-aborts-a-later-transaction.md#in-a-lost-slot). `test_disks_of_an_earlier_clean_stop_are_kept_but_never_served_unasked` checks it.
