# A proxy whose seeds are all gone does not find a cluster whose map was rebuilt

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

A proxy was given one seed, and that server was lost. Then etcd lost its data, and `gimbal recover` rebuilt the map from the other servers' disks. The proxy served nothing afterwards.

A rebuilt map has a new tag, because the disks may be copies of those of a cluster that is still running. So the servers that the proxy knows refuse it as another cluster's, and
[only a seed may lead it to another cluster](bug-a-client-followed-another-clusters-map.md). No answer is wrong.

We weighed letting a known address lead to a map that was rebuilt from the client's own cluster, and did not build it. The client cannot tell that from a copy of its cluster which has come to have one of
those addresses, and would then send its writes to the copy. `test_a_proxy_whose_only_seed_is_gone_finds_a_rebuilt_cluster` is expected to fail.
