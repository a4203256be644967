# ioredis and redis-py split a pipeline in a move

- Row: none
- State: partly fixed
- Found by: an independent model tester
- Cost: a hop for such programs, until they reload their map

This is J105, now reproduced. ioredis with `scaleReads` takes a redirected read to a replica while the write before it goes to the primary. redis-py routes each command by a map that another thread may change meanwhile.

[What stock libraries get wrong](../what-stock-libraries-get-wrong.md) has the figures. [Passing requests on](../passing-requests-on.md) has the fix, and `test_moves_neither_repeat_nor_reorder_a_librarys_writes` tests it.
