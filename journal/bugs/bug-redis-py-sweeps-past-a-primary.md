# redis-py 4.3 scans and flushes past a primary

- Row: none
- State: open
- Found by: an independent model tester
- Cost: none

This is J32. After a second `MOVED` for one slot the library takes the new owner for a replica, and its sweeps leave that server out with no error.

[What stock libraries get wrong](../what-stock-libraries-get-wrong.md) has the figures, and why no reply that we know of avoids it. It is shown by `redis_py_threads_sweep_past_a_primary.py`, and `test_the_setting_is_safe` runs the safe setting.
