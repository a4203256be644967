# An import missed a deletion at a writable replica

- Row: none
- State: fixed
- Found by: a review of the import's checks
- Cost: an expiry that reaches a writable replica during an import makes that exit with 1

A primary sends its replicas `DEL` for keys that expire, so the import ignored a replica's deletions, and counted the primary's. A deletion by a writable replica's own client was in neither count, and the import exited with 0.

They are now counted where `INFO` does not show the replica to be read-only, and the import says that it cannot tell which they were.
Subtracting the primary's `expired_keys` was rejected: the two servers cannot be read at one moment, so an expiry on its way could hide a deletion.

`test_a_deletion_at_a_writable_replica_is_noticed` fails without it.
