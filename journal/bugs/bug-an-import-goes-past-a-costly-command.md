# An import goes on past a command that is refused for its cost

- Row: 195
- State: fixed
- Found by: an independent model tester of the tools
- Cost: a command of over 2,048 words or 256 KiB runs alone in an import. Not measured

A `ZADD` of 30,000 scores in a large sorted set was refused as too long, and 36 later writes to other slots ran. The import exited with 1 and named them, but it should stop at the first command that fails. 0.2.0 went past any failure.

`AsPlainWrite` in `src/transfer/forecast.cc` bounds the size of each word but not their number, and so takes the command for one that is sure to succeed.

It now bounds their number and their sum too. `test_an_import_runs_no_write_after_one_that_costs_too_much` fails without that.
