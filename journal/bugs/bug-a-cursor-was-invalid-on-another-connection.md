# A cursor was invalid on another connection

- Row: none
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: ruby-redis's scans again miss a primary that leaves

In a cluster at rest, a pool's second connection got `ERR invalid cursor` for a cursor from its first. [Stamped cursors](bug-library-scans-miss-a-primary-that-leaves.md) went to any nameless connection whose first command was in lower case, and only such a one took them back. No release had this.

Now any connection takes a stamped cursor. That alone would not do: the guess also caught clients that round a cursor of 63 bits, or whose scans had been right through a change of primaries. So only node-redis, which names itself, gets stamps.
The test is `test_any_connection_continues_a_scan`.
