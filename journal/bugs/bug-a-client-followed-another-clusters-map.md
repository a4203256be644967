# A client followed another cluster's map

- Row: L15
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a new command, `GIMBAL CLUSTER`, with which each connection begins, and a fourth element in `GIMBAL MAP`. A server of an older release cannot be told from one of another cluster

When another cluster came to have one of its servers' addresses, the library took that cluster's map and sent it the writes. Nothing named the cluster.

The map now has the cluster's tag, and each connection demands it before anything else, the one for large requests too. A server of another cluster runs nothing that follows.
Only a configured seed can lead the client to another cluster, after its own has been silent for 1 s; the proxy logs that.

The review also suspected that the client took the ninth older map in a row, whoever sent it. The code did so. Now an older map is taken only on the same terms as another cluster's.

The tests are `NothingRunsAtAnAddressThatHasPassedToAnotherCluster` and `OnlyASeedLeadsToAnOlderMap` in `src/client/clusters_test.cc`, and `tests/test_clusters.py`.
