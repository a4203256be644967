# The documented restore after a loss revived deleted keys in undamaged slots

- Row: W15
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

The documents said to run `gimbal restore --keep-existing` after `gimbal accept-loss`. That brought back every key that had been deleted
since the backup, also in slots that were never damaged, because a restore could not be limited to some slots.

`gimbal restore` now takes `--slots`. `gimbal accept-loss` prints the command with the slots that it gave up, and the documents give
the same steps. Within the lost slots a deleted key still comes back, since nothing is left that knows of the deletion.

`test_a_restore_after_a_loss_mends_only_the_lost_slots_and_keeps_later_writes` fails without the fix.
