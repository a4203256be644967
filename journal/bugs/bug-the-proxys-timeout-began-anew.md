# The proxy's timeout began anew for what had waited to be parsed

- Row: P4
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: an `MGET` of many small values that takes longer than the timeout now has errors for its last keys, even without a fault

With a timeout of 1 s and no server answering, five `WATCH` commands and a `GET` in one packet took 6 s, and an `MGET` of 10,000 keys took 20 s.
A request's time began when it was parsed, or made from a key of an `MGET`, and that happens only when there is room.

It now begins when its bytes were read. Counting all of that wait would have refused the end of a healthy pipeline of large reads, and the command after a long `FLUSHALL`. So, as for requests that
are parsed already, the connection's own large replies and the client's delay in taking them do not count, and neither does a sweep that succeeds.

The tests are `test_the_timeout_counts_from_receipt_…` and `test_input_does_not_age_…` in `tests/test_proxy_timing.py`.

## Input in the socket (J63)

Each 16 KiB of a longer pipeline had its own timeout. Two ways to date it were weighed, and neither was built. The proxy could count from when the bytes reached its socket. That would refuse the end of a healthy bulk load, which can lie there for seconds.
Or, once a request has timed out, it could refuse all that is in the socket then. That would fail the sound keys behind one late key. Neither reaches what is still in the client's kernel.

The fix is the second way with a grace (`gateway/catch_up.h`): after a time-out, what waited gets a sixteenth of the timeout, unless its tablet was late too. Only when that runs out is the rest refused.
The backlog ends with the first short read that ends in a whole request, or after one more timeout. The test is `test_a_long_pipeline_has_one_timeout`.
