# A rebuilt map issued a lost slot's versions again

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's runbooks
- Cost: such a loss uses an eighth of the epochs that are left, for every slot

A slot had been moved 1,099 times, and the others never. Then etcd and its three disks were lost. After `gimbal accept-loss` its keys got lower versions than they had had, and `gimbal restore --keep-newer` took the cluster's own backup for another's.

A rebuilt map began 1,000 epochs after the newest on any disk. But each tablet counts its own epochs, so the disks that are left say nothing of a lost slot's.
If a loss is accepted, the map now skips an eighth of the epochs that are left: about 131,000 the first time. `gimbal recover`, which has every slot's disks, still skips 1,000.

The map's version would be a true bound, since every epoch takes a change of the map. But it counts all tablets' changes, so a large cluster would have no epochs left. A slot that is further ahead of all others than that eighth is thus not covered; the README has this under V4.
The story `a-much-moved-slot-is-lost-with-the-map` shows it.
