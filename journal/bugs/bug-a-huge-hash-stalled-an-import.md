# A huge hash in the source stalled an import

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a reply of over 4 MiB may be noticed late, by the time that it takes to parse

`gimbal import --redis` took 6 s to pass a hash of 500,000 fields by, and had not passed one of 2,000,000 after 45 s. Nothing else was copied meanwhile.

It parsed the reply from its start after every read, so the time grew as the square of the size. Once 4 MiB have come, it now reads on for as long as the last attempt took before it parses again.
`test_import_passes_a_huge_hash_by_in_time` bounds the CPU time and fails without that, and the tester's script passes.
