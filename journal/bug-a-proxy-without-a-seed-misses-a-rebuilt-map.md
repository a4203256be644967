# A proxy whose seeds were all gone did not find a cluster whose map was rebuilt

- Row: none
- State: fixed
- Found by: an independent tester
- Cost: one more text of `WRONGCLUSTER`. Two maps that descend from one cluster now differ in 30 bits of their tags, not 52. A copy that has taken most of the addresses of a cluster that is silent is followed

A proxy was given one seed, and that server was lost. Then etcd lost its data, and `gimbal recover` rebuilt the map from the other servers' disks. The proxy served nothing afterwards.

A rebuilt map has a new tag, because the disks may be copies of those of a cluster that is still running. So the servers that the proxy knew refused it as another cluster's, and
[only a seed could lead it to another cluster](bug-a-client-followed-another-clusters-map.md). No answer was wrong.

One known address must not lead to a rebuilt map, since a copy of the cluster may have come to have that address. So the client now takes a vote, in `RebuildPoll`.
The high 22 bits of a tag are the same for all maps that descend from one cluster. A server whose map was rebuilt, and which is asked for such a tag, refuses as before but names its own.
The client goes over to that tag once more than half of the servers in its last map, and at least two, have named it, and every other has had 1 s to give a map. That is more than is asked of a seed.
A client that has lost all its seeds and half of its servers' addresses has no way to know its cluster, and must be given a live seed.

`test_a_proxy_whose_only_seed_is_gone_finds_a_rebuilt_cluster` and `ClustersTest.MostServersLeadToTheirRebuiltMapWithoutASeed` fail without the fix.
`ACopyThatHasHalfOfTheAddressesIsNotFollowed` and `TwoCopiesDoNotMakeAMajority` show what it does not follow.
