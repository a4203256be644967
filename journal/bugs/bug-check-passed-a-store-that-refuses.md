# `gimbal check` passed a store that refused nearly everything

- Row: W22
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a run with more faults than the 2 s are promised for now needs `--allow-outages`

A store that took one write and answered `ERR` to all others got "available kept" and exit 0. Availability was judged only with
`--available-within-ms`, what was not judged was printed as "kept", and `ERR` counted as a documented refusal.

The bound of 2 s is now the default. `--allow-outages`, or `--allow-clusterdown`, turns it off, and the line then says "not judged". Every request
of the workload is legal, so `ERR` breaks `documented_replies`. The fault tests that gave no bound pass `--allow-outages`, so they judge what they
judged before; the rolling upgrade is now held to the 2 s too.

`JudgeTest.UndocumentedReplies`, `JudgeTest.AvailabilityThatWasNotJudgedIsNotCalledKept` and
`tests/test_check.py::test_a_cluster_that_stops_taking_writes_fails_by_default` fail without this.
