# A peer without the secret kept an upgraded cluster from serving

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: one more read of etcd while an older cluster is awaited

A secure cluster of 0.1.0 was shut down, and started with the new program. One old server with another secret dialled the coordinator, which then waited for ever for "an older cluster" to stop.

A peer of a refused format never gets as far as proving the secret, and its hello was believed. Where there is a secret, it now counts only if its server's id is in the map that etcd holds.
Those ids are random, but users can see them, so a former user who can reach the coordinator's port for peers could still forge one. Completing the old handshake would rule that out, and was not tried.

`test_with_a_secret_only_the_older_clusters_own_servers_hold_a_coordinator_up` fails without the fix.

`tests/open/scripts/peer_with_a_servers_id_blocks_the_upgrade.py`, at aa31933d, shows what is left, with the id that `CLUSTER MYID` gives. A real 0.1.0 on a copy of a server's folder does not, since it draws a new id at each start.
