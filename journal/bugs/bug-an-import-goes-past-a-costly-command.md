# An import goes on past a command that is refused for its cost

- Row: none
- State: open
- Found by: an independent model tester of the tools
- Cost: none yet

A `ZADD` of 30,000 scores in a large sorted set was refused as too long, and 36 later writes to other slots ran. The import exited with 1 and named them, but it should stop at the first command that fails. 0.2.0 went past any failure.

By reading, `AsPlainWrite` in `src/transfer/forecast.cc` bounds the size of each word but not their number, and so takes the command for one that is sure to succeed. No fix has been tried.

Expected failure: `tests/open/scripts/import_goes_past_a_costly_command.py`.
