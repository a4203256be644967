# Servers that had long gone delayed a client's failover

- Row: P11
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A client that had seen 100 servers leave needed 5 s to follow a failover. It asked every server that it had ever heard of for the map, in turn.
Each of those connections began with the password, so without TLS whoever had come to own such an address was told it, as the review suspected.

The client now asks only the servers of its latest map, and its seeds. The test is `AServerThatHasLeftTheMapIsNotDialledAgain` in `src/client/clusters_test.cc`.
Without TLS a seed's address, or that of a server that has died since the latest map, is still trusted with the password.

The review's script can no longer finish its set-up: it waits for `healthy`, and the machines of the retired servers now [count for an hour](bug-copies-shared-a-machine-in-a-healthy-cluster.md).
Waiting for `replicated` instead, it passed at f372464, with 0.4 s through the old proxy and the new one alike.
