# Fillers threw acknowledged writes away while two members were only paused

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: [the bug that the shedding had mended](bug-tombstones-outgrow-a-waiting-filler.md) is back

The first fix for tombstones caused this, and it was never released. In a full cluster two members were paused, 10,600 keys were deleted, both returned, and then only the owner crashed. The slots answered `CLUSTERDOWN` for good, and accepting the loss undid 9,000 deletions.

Both fillers had started their copies again to be rid of the tombstones, so the writes since the pause were on the owner alone. The rule took members that were called down for lost, but they had only been paused.

The shedding is removed. The story `full-fillers-keep-the-writes-that-paused-members-missed` shows the loss.
