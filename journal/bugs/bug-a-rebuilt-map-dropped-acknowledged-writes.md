# A rebuilt map dropped acknowledged writes that clean disks had

- Row: L11
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

After etcd was emptied and one owner crashed, the documented way back lost that owner's last writes, although both backups had stopped cleanly.

Only the owner had known that the writes had committed, so the backups saved them as pending entries. A rebuilt map has no history to seal, and
a donor offered only its commit point.

A donor that refuses a pull now also says where the log on its disk ends, in a field that refusals did not use. In a rebuilt map the owner
goes on from the shortest log of the newest epoch, unless a commit point is later. An acknowledged write is in every member's log, so the shortest has it.

Taking the longest log is wrong. A cleanly stopped copy can be taken to any point of its epoch, so one that lacked the last entry would
claim to have it, and the members would differ.

The story `a-rebuilt-map-keeps-pending-entries` fails with `rebuild.drops_pending_entries` planted, and
`a-rebuilt-map-drops-what-only-one-backup-has` with `rebuild.takes_the_longest_log`.
