# A backup failed during a capped move

- Row: P17
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a backup or a flush waits for as long as an owner is filling a slot, with no limit

`gimbal backup` exited with 1 and no fault, when one slot took over 15 s to arrive at its new owner. `SLOTDUMP` waits for the whole slot,
and the courier took its refusals for a cluster that was of no use.

The owner's answer already says that the slot is being copied to it. The courier now counts that as progress. A slot that is lost answers
`CLUSTERDOWN`, which still ends the backup.

`test_a_backup_waits_for_a_slot_that_takes_long_to_arrive` fails without the fix.
