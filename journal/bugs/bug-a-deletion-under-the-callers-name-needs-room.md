# A full cluster refuses a deletion under the caller's own `ONCE`

- Row: P6
- State: open
- Found by: the project, in its documents
- Cost: none

The outcome of a deletion takes more memory than a small key frees, so on a full server such deletions get `OOM` once a small overdraft is spent. That breaks the promise that lack of memory never stops a deletion.

[The library drops its own name](bug-a-full-cluster-refused-deletions-through-the-proxy.md) in that case, but it cannot drop the caller's. No rule can keep all three promises, to delete, to remember and to stay within the limit. A repeat must get its first
reply, so each deletion must leave its name of 16 bytes and its version behind, and the smallest record frees 14. A full server that takes enough such deletions within a minute therefore
outgrows any reserve. A larger overdraft would only move the point at which they are refused.
`test_a_full_cluster_deletes_under_the_callers_own_name` shows it.
