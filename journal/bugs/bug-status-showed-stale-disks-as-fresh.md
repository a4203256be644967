# After a power cut, `gimbal status` showed stale disks as fresh

- Row: W16
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a shard shows one time, its oldest slot's, so its other slots may be newer than it says

The operator's only safeguard before `gimbal recover` is the time at which each disk was last written. Disks that had been nearly full for 15 s showed the time of the cut.

The time was that of the shard's last block. A failing disk goes on writing small blocks, while most of its copies stay as they were before the gap. The loader now
notes when each run ended, and reports the time of the slot that is furthest behind. A restart had the same effect, since the new life's blocks bore new
times. Blocks now keep the loaded time for as long as the shard holds a loaded copy.

`ADiskIsAsOldAsTheSlotThatIsFurthestBehind` in `src/disk/stream_test.cc` and the story `a-restart-does-not-make-old-copies-look-fresh` show it, and were seen to fail without the fix.
