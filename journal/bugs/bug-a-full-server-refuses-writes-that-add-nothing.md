# A full server refuses some writes that add nothing

- Row: none
- State: open
- Found by: the project, in its documents
- Cost: none yet

Two kinds of write get `OOM` although the data would not grow. Nothing is lost, and no fix has been tried.

- **A removal of over 50,000 elements that leaves up to twice as many.** Erasing them in place would take longer than a request may, so the rest is written afresh, beside the old pages. Remove them in smaller steps.
- **An overwrite from the proxy or the C++ client.** Its `ONCE` outcome is a new record. The library could send it again without the name, [as it does a deletion](bug-a-full-cluster-refused-deletions-through-the-proxy.md).
  But it cannot tell an overwrite from a new key, so every refused write would then be sent twice.

`test_a_full_server_trims_half_of_a_long_list` and `test_a_full_cluster_takes_overwrites_from_the_proxy` show them.
