# `INFO` said that no key expires

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: a few instructions for each write, which were not measured

`INFO keyspace` always said `expires=0`, so a monitor showed no key with a time to live. The number was a constant.

Each slot now counts such keys as they are stored, overwritten in place and taken over in bulk. `avg_ttl` is still always 0, which is also what Redis says until it has an estimate.
`test_info_counts_the_keys_that_expire` shows it, and the store's model test compares the count after random operations.
