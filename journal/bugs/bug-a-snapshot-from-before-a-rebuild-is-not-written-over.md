# A snapshot of etcd from just before a rebuild is not written over

- Row: 24
- State: open
- Found by: an independent model tester of the operator's tools
- Cost: none

A snapshot of etcd was taken between steps 3 and 4 of "etcd has lost its data", and restored later with everything running. The coordinator did not write its map back, though the manual says that it does.
The status said that a server "belongs to a cluster that etcd does not know", and after a crash that server's slots answered `TRYAGAIN`. No write was lost: the same steps bring everything back. A snapshot from just after `gimbal recover` is written over.

**Cause.** That snapshot's map has no tablets, a version above 0, and the number that the coordinator drew for a new cluster. `IsBehindLastMap` in `coordinator.cc` accepts only version 0, or an ancestor with the remembered map's number.

**Considered, and not built.** Both are judged by reading.

- Accepting any map without tablets, as the tester suggested. That is also what the etcd of another cluster holds while it awaits `gimbal init` or `gimbal recover`. If such an etcd came up at the old address,
  a coordinator that still runs with its own servers would write its map over it. The check of the servers does not prevent that, since the other cluster's servers need not report to this coordinator, and count as foreign if they do.
  Only the cluster's number tells the two apart, so this would trade a stop that loses nothing for a takeover of another cluster's store.
- Remembering the number that the store had before the rebuild, and accepting only that one. This looks exact, but it is new state in the choice of which map wins, and needs stories with clones and a second etcd first.

`tests/open/scripts/snapshot_from_before_a_rebuild_is_not_written_over.py` shows the bug.
