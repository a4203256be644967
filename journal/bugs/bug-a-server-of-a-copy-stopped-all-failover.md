# One server of a cloned cluster stopped all failover

- Row: J49
- State: partly fixed
- Found by: the journal, and then an independent model tester
- Cost: a note in etcd for an hour after such a server was last heard

A server of a clone ran for 3 s with the original's `--coordinators`. Its disk had a map that etcd lacked, which is the sign of a rollback, so nothing was changed for the hour that its report was kept.
If it had the name of a running server, the same began when that one crashed.

A rollback ends the term, since each write compares the head. And no later epoch can have started while every server of the map is heard, unsealed, with that map or an ancestor.
So once a term has seen that, a process outside the map that is ahead of it is a stray, and is treated as another cluster's. Strays are noted in etcd, since the next term may begin with a crash.
A deposed coordinator takes its successor's newcomers for strays too, so each term believes only that note.

A stray that is there before any term has heard all its servers, as at a start of the whole cluster, still looks like a rollback: stop it, and restart the coordinators. `tests/open/scripts/server_of_a_clone_stops_failover_at_a_start.py` shows that.

The first three tests of `src/coordinator/tests/identity_test.cc` fail without the fix. The first attempt passed them, but not the script, whose stray came in a term's first half second and kept the map from being borne out.
