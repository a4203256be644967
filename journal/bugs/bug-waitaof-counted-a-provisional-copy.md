# WAITAOF counted a provisional copy

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: one more sync for a `WAITAOF` just after a member has joined; not measured

In a move to new backups `WAITAOF` counted three disks. The power failed, every disk came back, and the write was gone.

The new members had synced the write, but not the `Kept` item without which a load leaves their copies out. They answered at once, since they looked only at where the last write ended. That position now moves past the item.

`story/waitaof-counts-no-provisional-copy` fails with `disk.vouches_for_a_provisional_copy` planted.
