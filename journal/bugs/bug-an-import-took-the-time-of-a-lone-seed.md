# An import took the time of a seed that had not joined

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: one more round trip for an import

`TIME` falls back to the server's own clock. A seed that was two hours slow, and in touch with nobody, made the import drop every key with less than that to live.
The import now passes over a seed whose `GIMBAL CLOCK` has no time of the cluster. The test is `test_an_import_takes_no_time_from_a_seed_that_has_not_joined`.
