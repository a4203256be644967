# A proxy whose seeds are all gone does not find a cluster whose map was rebuilt

- Row: none
- State: open
- Found by: an independent model tester
- Cost: none

A proxy was given one seed, and that server was lost. Then etcd lost its data, and `gimbal recover` rebuilt the map from the other servers' disks. The proxy served nothing afterwards.

A rebuilt map has a new tag, because the disks may be copies of those of a cluster that is still running. So the servers that the proxy knows refuse it as another cluster's, and
[only a seed may lead it to another cluster](bug-a-client-followed-another-clusters-map.md). No answer is wrong.

We built a vote: the client followed a rebuilt map once most of the servers that it knew named it. **That lost writes, and is undone.** A tester made a copy of the cluster on machines that the cluster had left,
and paused the proxy's seed for 2 s. The proxy went over to the copy for good, in three runs of three, and all of its reads were stale. A client cannot tell its rebuilt cluster from a copy that has come to have those addresses.
`test_a_proxy_whose_only_seed_is_gone_finds_a_rebuilt_cluster` is expected to fail.
