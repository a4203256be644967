# WAIT had the proxy's read deadline

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

When `SCAN` and `DBSIZE` were given `--read-deadline-ms`, `WAIT` got it too, since it does not write. It runs after the write that it waits for, so a slow write left it `TRYAGAIN`.
It now has the ordinary timeout, as `WATCH` does. `test_wait_does_not_have_the_read_deadline` in `tests/test_proxy_timing.py` failed without the fix.
