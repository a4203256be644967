# redis-py's asyncio client counts twice in a move

- Row: none
- State: open
- Found by: an independent model tester
- Cost: none

At every fifth `MOVED` the library closes connections that have requests in flight, and sends those again. Answering `ASK` was tried, and broke every move to a new server.

[What stock libraries get wrong](../what-stock-libraries-get-wrong.md) has the figures, and why no reply that we know of avoids it. It is shown by `redis_py_asyncio_counts_twice_in_a_move.py`, and `test_the_setting_is_safe` runs the safe setting.
