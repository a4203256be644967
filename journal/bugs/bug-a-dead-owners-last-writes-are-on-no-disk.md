# While no new epoch could start, a dead owner's last acknowledged writes were on no disk

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: entries that are pending at a seal, an install, a sweep or a stall are written more than once, and those of a seal or an install are copied during the handover's pause; not measured. No format's number changed.

In a cluster of three, the owner was killed under writes. Ten seconds later the two backups lost power. `gimbal recover` exited 0, and the owner's last 50
acknowledged writes were gone, though every disk was sound. The same happened while no coordinator ran.

A backup logged an entry only when it had committed. It learns that from the owner or from a new epoch, and here neither came.

A shard now also logs a copy's pending entries, all of them in one item: when a backup's log has stalled, and in the same block as each seal, install and image.
The item is a `Closed` with a count that cannot be right, which an older program passes over. After a crash they are loaded as pending entries, and the copy can be taken
as far as the last of them. A donor that refuses says how far that is, in a field that refusals did not use.

The decider goes on from the longest such log, with two limits. The log must be of the newest epoch among the copies, because a later epoch may have abandoned its entries.
And it counts only as far as the shortest log that is whole, since that copy would claim to reach any point of its epoch. A copy that has had no write
now offers its commit point too. Otherwise the empty copies of a move's new members would hide the donors' entries behind their newer epoch.

Letting the backups commit an entry that all of them have was not tried. It is not safe, since an owner that is only cut off answers reads without its pending entries.

These stories show it: `backups-save-a-dead-owners-last-write`, `donors-save-their-last-writes-without-an-outcome`, `an-epoch-that-never-starts-keeps-what-it-inherited`
and, with the checker's writes, `a-power-cut-long-after-a-stall-loses-nothing`. The story `a-recovery-revives-no-abandoned-entry` fails with `loss.revives_abandoned_entries` planted.

With pending entries on disk, no story caught the planted bug `fill.ends_ahead_of_the_log` any more. `a-key-rewritten-behind-a-replaced-filler-outlives-a-loss-of-power` was added for it.
