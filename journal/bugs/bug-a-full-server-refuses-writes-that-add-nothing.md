# A full server refuses some writes that add nothing

- Row: none
- State: partly fixed
- Found by: the project, in its documents
- Cost: a full server is sent each write that it refuses twice, and a write whose second attempt is lost is `UNCERTAIN`

Two kinds of write got `OOM` although the data would not grow. Nothing is lost. The first still does.

- **A removal of over 50,000 elements that leaves up to twice as many.** Erasing them in place would take longer than a request may, so the rest is written afresh, beside the old pages. Remove them in smaller steps.
- **An overwrite from the proxy or the C++ client.** Its `ONCE` outcome is a new record. The library now sends it again without the name, [as it does a deletion](bug-a-full-cluster-refused-deletions-through-the-proxy.md).
  It cannot tell an overwrite from a new key, so it does that for every refused write.

The tests are `test_a_full_server_trims_half_of_a_long_list` and `test_a_full_cluster_takes_overwrites`.
