# An import from a replica took expiry for writes

- Row: none
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: not measured

An import from a replica exited with 1, "the source was written to", whenever a key expired meanwhile. It [counted writing commands](bug-an-import-missed-later-writes-and-a-cut-file.md) at the replica, to which a primary sends each expiry as a deletion. No release had this.

It now counts writes and evictions at the top primary, before it asks for the offset to wait for. At the replica, which may take writes of its own, it counts all but `DEL`, `UNLINK` and `HDEL`.
The test is `test_an_expiry_that_reaches_a_replica_is_no_write`.
