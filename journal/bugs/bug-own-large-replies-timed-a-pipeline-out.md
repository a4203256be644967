# A connection's own large replies timed out the rest of its pipeline

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a request behind its own connection's replies of over 4 KiB may be answered later than `--timeout-ms` after it was read, as the documents already said

One client sent 400 reads of 1 MB through the proxy, whose link to the servers had 1 Gbit/s. With no fault, 178 of them got `TRYAGAIN`. Up to 512 requests get their deadlines when they are parsed, and then wait
because only 4 MiB of replies may be on their way. The time spent on the connection's own large replies was excused only for requests that were parsed later.

A request now also gets the time that was excused between its parsing and its sending. A read with `--read-deadline-ms` does not.
The test is `test_a_pipeline_does_not_age_behind_its_own_large_replies` in `tests/test_proxy_timing.py`.

## Beside other clients

An independent model tester of clients then saw half of 150 large `MGET`s fail beside ten connections that set 3-byte values. Each wait was divided equally among all sessions with a request in flight, so only an eleventh was excused.
A wait is now divided by bytes, between the reply that ends it and the large replies that others got meanwhile. The same test runs beside 20 busy connections.
