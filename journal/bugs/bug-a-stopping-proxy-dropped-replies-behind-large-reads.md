# A stopping proxy dropped the replies to writes that stood behind large reads

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: requests that are unfinished one timeout after SIGTERM get an error, though their time was excused

A client pipelined 330 pairs of a `GET` of 1 MB and an `INCR`, and the proxy got SIGTERM. All the `INCR`s were applied, about 250 were answered, and the connection ended. The client had taken every byte at once.

Writes run ahead of large reads on other keys, and a connection's own large replies do not count against its timeout. But the proxy exits after one timeout and a second, whatever was excused.
Now no request that is sent after SIGTERM has a deadline beyond that one timeout. The remaining reads get `TRYAGAIN`, and the replies behind them have the last second to get out.
If `--read-deadline-ms` is the longer timeout, the proxy waits for that.

`test_sigterm_answers_the_writes_behind_reads_that_cannot_end_in_time` in `tests/test_proxy_timing.py` failed without the fix.
A `FLUSHALL` [stops at that time too](bug-flushall-ignored-its-deadline.md), with `UNCERTAIN`. By reading, a `DBSIZE` of many parts can still outlast the proxy, and then neither it nor what follows is answered. What follows has not been run.
