# A restore of etcd is noticed only in the next term

- Row: none
- State: open
- Found by: an independent model tester of the latest fixes
- Cost: none yet

etcd was restored from a snapshot of its latest state, and the cluster went on. Later a machine with three servers and the active coordinator fell silent, and 12 s after that all writes still failed.

By reading, the term survives such a restore, and `Provenance` looks at the store only when a term begins. So the next coordinator takes the restore for new, and waits for the three servers.
965cd077 caused this. It stays, since without it a slot can get two owners. Left to try: asking etcd again whenever it answers after failures.
`tests/open/scripts/earlier_restore_of_etcd_stops_a_later_failover.py` shows it.
