# The proxy held requests for 3 s

- Row: P3
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a request that waits between 1.8 and 3 s now gets an error by default, where it got its result

Every request should be answered within 2 s, but the default of `--timeout-ms` was 3000. The fault tests passed only because they set 1800.

The default is now 1800, and `tests/faults/test_through_clients.py` sets none. `test_by_default_a_request_is_answered_within_2_s` in `tests/test_proxy_timing.py` tests it directly.
The C++ library's default stays at 3 s; its caller chooses in the code.
