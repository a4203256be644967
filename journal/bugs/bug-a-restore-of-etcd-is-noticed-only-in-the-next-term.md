# A restore of etcd was noticed only in the next term

- Row: none
- State: fixed
- Found by: an independent model tester of the latest fixes
- Cost: two more calls to etcd around the first write after a failed call; not measured

etcd was restored from a snapshot of its latest state, and the cluster went on. Later a machine with three servers and the active coordinator fell silent, and 12 s after that all writes still failed.

A term survives such a restore if it takes under 1.5 s, and `Provenance` looked at the store only when a term began. So the next coordinator took the restore for new, and waited for the three servers. 965cd077 caused this.

No restore passes without a failed call. So `EtcdStore` measures the log's lead again around the next write, and `Provenance` reviews each new measure. That also covers a standby which read ahead before the restore, and claimed its term after it.
If the second reading of the index fails, the write still counts, and the next one measures again.

`Copies.ARestoreThatATermOutlivesIsNotNewsToTheNext` and `EtcdStore.ACommitAfterAFailureFindsOutThatEtcdWasRestored` fail without the fix. In the tester's script all 1,000 writes now end within 1.6 s (one run).
By reading, a lone coordinator that is paused for the whole restore sees no failure, and still leaves the news to the next term.
