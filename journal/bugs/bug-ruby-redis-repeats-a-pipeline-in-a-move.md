# ruby-redis's pipelines count twice in a move

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a hop for such programs, until they reload their map

The old owner applies a pipeline's first writes, and answers the rest with `MOVED`. The library sends all of it again, and reports success. Answering `TRYAGAIN` was tried, and still let some count twice.

[What stock libraries get wrong](../what-stock-libraries-get-wrong.md) has the figures. [Passing requests on](../passing-requests-on.md) has the fix, and `test_moves_neither_repeat_nor_reorder_a_librarys_writes` tests it.
