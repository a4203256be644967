# ruby-redis's pipelines count twice in a move

- Row: none
- State: open
- Found by: an independent model tester
- Cost: none

The old owner applies a pipeline's first writes, and answers the rest with `MOVED`. The library sends all of it again, and reports success. Answering `TRYAGAIN` was tried, and still let some count twice.

[What stock libraries get wrong](../what-stock-libraries-get-wrong.md) has the figures, and why no reply that we know of avoids it. It is shown by `ruby_pipeline_counts_twice_in_a_move.py`, and `test_the_setting_is_safe` runs the safe setting.
