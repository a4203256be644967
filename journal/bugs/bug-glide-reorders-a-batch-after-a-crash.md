# GLIDE reorders a batch after a crash

- Row: none
- State: open
- Found by: an independent model tester
- Cost: none

The library sends each command of a batch for the dead server to a random node, and follows each `MOVED` alone. An `EXPIRE` can so run before its `SET`.

[What stock libraries get wrong](../what-stock-libraries-get-wrong.md) has the figures, and why no reply that we know of avoids it. It is shown by `glide_reorders_a_batch_after_a_crash.py`, and `test_the_setting_is_safe` runs the safe setting.
