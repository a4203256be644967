# ioredis and redis-py split a pipeline in a move

- Row: none
- State: open
- Found by: an independent model tester
- Cost: none

This is J105, now reproduced. ioredis with `scaleReads` takes a redirected read to a replica while the write before it goes to the primary. redis-py routes each command by a map that another thread may change meanwhile.

[What stock libraries get wrong](../what-stock-libraries-get-wrong.md) has the figures, and why no reply that we know of avoids it. It is shown by `ioredis_reads_before_its_write_in_a_move.py` and `redis_py_threads_reorder_a_pipeline_in_a_move.py`, and `test_the_setting_is_safe` runs the safe setting.
