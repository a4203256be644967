# While no new epoch can start, a dead owner's last acknowledged writes are on no disk

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

In a cluster of three, the owner was killed under writes. Ten seconds later the two backups lost power. `gimbal recover` exited 0, and the owner's last 50
acknowledged writes were gone, though every disk was sound. By reading, the same happens whenever a failover cannot be made, as while no coordinator runs.

A backup logs an entry only when it has committed. It learns that from the owner or from a new epoch, and here neither comes.

No fix has been built. One is to log entries that stay pending as a new kind of item, which changes the files' format and so takes two releases. Another is to let
the backups commit an entry that all of them have. That is not safe as it stands, since an owner that is only cut off answers reads without its pending entries.

`tests/known/scripts/backups_keep_a_dead_owners_last_writes_off_their_disks.py` shows it.
