# A restore after a loss kept values that were older than the backup

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: `SLOTLOAD` has a third mode, which servers of format 3 refuse with a syntax error

`gimbal accept-loss` goes on with the best copy that is left, which may be on a disk that is older than the latest backup. The
documents then advised `gimbal restore --keep-existing`, and said that it spares newer keys. It spares every key that exists: `SLOTLOAD NX`
never looks at a version. So the older values stayed. This was found by reading.

`--keep-existing` cannot simply compare versions, because it is also used with another cluster's backup, whose versions are unrelated,
and there it would overwrite new writes. So there is a second flag, `--keep-newer`, and the steps after a loss use that. It sends
`SLOTLOAD NEWER`, which replaces a key only if its version is below the saved one. Every write after the backup, also one after the
accepted loss, has a higher version. A backup does not name its cluster, but a server refuses records with versions that its
tablet has not reached, which catches some files of other clusters.

`Slots.ALoadThatKeepsNewerKeysReplacesOlderOnes` shows it, and fails with `NX` in the place of `NEWER`.
