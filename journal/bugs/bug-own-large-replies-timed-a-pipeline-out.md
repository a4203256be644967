# A connection's own large replies timed out the rest of its pipeline

- Row: none
- State: fixed
- Found by: an independent tester
- Cost: a request behind its own connection's replies of over 4 KiB may be answered later than `--timeout-ms` after it was read, as the documents already said

One client sent 400 reads of 1 MB through the proxy, whose link to the servers had 1 Gbit/s. With no fault, 178 of them got `TRYAGAIN`. Up to 512 requests get their deadlines when they are parsed, and then wait
because only 4 MiB of replies may be on their way. The time spent on the connection's own large replies was excused only for requests that were parsed later.

A request now also gets the time that was excused between its parsing and its sending. A read with `--read-deadline-ms` does not.
The test is `test_a_pipeline_does_not_age_behind_its_own_large_replies` in `tests/test_proxy_timing.py`.
