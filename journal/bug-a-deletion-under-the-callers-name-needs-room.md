# A full cluster refuses a deletion under the caller's own `ONCE`

- Row: P6
- State: open
- Found by: the project, in its documents
- Cost: none

The outcome of a deletion takes more memory than a small key frees, so on a full server such deletions get `OOM` once a small overdraft is spent. That breaks the promise that lack of memory never stops a deletion.

[The library drops its own name](bug-a-full-cluster-refused-deletions-through-the-proxy.md) in that case, but it cannot drop the caller's. Storing the outcomes whatever the room would break the limit on memory. No other fix has been tried.
`test_a_full_cluster_deletes_under_the_callers_own_name` shows it.
