# redis-py's asyncio client counts twice in a move

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a hop for such programs, until they reload their map

At every fifth `MOVED` the library closes connections that have requests in flight, and sends those again. Answering `ASK` was tried, and broke every move to a new server.

[What stock libraries get wrong](../what-stock-libraries-get-wrong.md) has the figures. [Passing requests on](../passing-requests-on.md) has the fix, and `test_moves_neither_repeat_nor_reorder_a_librarys_writes` tests it.
