# etcd's history was no longer compacted after etcd had been emptied

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

The coordinator remembered the revision up to which it had compacted. An emptied etcd counts from the start, so nothing was compacted until it had passed
that revision again, which takes as long as the cluster had run.

`EtcdStore::CompactIfDue` now starts again when the revision has fallen. The second half of `test_etcds_history_is_compacted` empties etcd under a running coordinator.
