# Two libraries' scans miss a primary that leaves

- Row: none
- State: partly fixed
- Found by: an independent model tester of stock libraries
- Cost: node-redis's scans fail whenever a primary comes or goes, also where no key would have been missed

node-redis and ruby-redis take each primary of a scan from their present map. A server that they had not reached was drained or stopped. Some of its slots went to primaries that they had finished, and it was never asked for the slots that it [covers](../sweeps-cover-lost-slots.md). They found about 4,500 of 5,000 keys, with no error.

node-redis's cursors now carry a 16-bit hash of the primaries and of the server that gave them, and get an error when that no longer fits. Other libraries keep their plain cursors, and scan on through such changes.
The test is `test_a_scan_fails_if_a_primary_leaves_meanwhile`.

## What is left

ruby-redis sends no name. Knowing it by its commands in lower case [broke other clients](bug-a-cursor-was-invalid-on-another-connection.md), and was undone. `ruby_scan_misses_a_primary_that_leaves.py` shows its bug.

A server can leave while the client holds no cursor, between the last page of one primary and the first of the next. That `SCAN 0` looks like a new scan's. If the leaver was the last in ruby-redis's list, the library ends the scan with no request at all, so no server can mend every case.

Having every primary cover a leaver's slots would mend the rest. It was not built: after one rolling update to new addresses, every primary would list the whole cluster for as long as scans go on.
`library_scans_miss_a_primary_that_leaves.py` now rests at that boundary, and finds 4,247 keys. One change in 65,536 also leaves the hash as it was.
