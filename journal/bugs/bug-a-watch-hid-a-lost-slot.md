# A WATCH hid a lost slot

- Row: none
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: [an older bug](bug-a-failed-watch-aborts-a-later-transaction.md) is back, in lost slots only

In a lost slot, `WATCH` got `OK` and `EXEC` nil, both at once. A loop that starts over on nil made 5,000 rounds a second, and saw no error. `EndFailedWatch` treated `CLUSTERDOWN` like `TRYAGAIN`, which comes only after a wait. No release had this.

The `WATCH` gets `CLUSTERDOWN` again, and its `EXEC` nil, as in 0.2.0. `test_disks_of_an_earlier_clean_stop_are_kept_but_never_served_unasked` checks it.
