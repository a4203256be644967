# An import runs a script under `ONCE` before earlier writes of its key

- Row: none
- State: open
- Found by: an independent model tester of the tools
- Cost: none yet

A file set a key three times, and then had `ONCE ... EVAL`, which set it last. The import exited with 0, and the key had the third value. `ONCE ... BITOP` copied the first of three values. No fault is needed, and 0.2.0 does the same.

By reading, `Queue()` in `src/transfer/import_commands.cc` takes the word after the inner command's name for the key, which is here the script's text, or `OR`. So the command is queued under another slot, and races with its own.
That would hold for `LMPOP` and `ZMPOP` too. No fix has been tried; the one to try is to find the key as the server does.

Expected failure: `tests/open/scripts/import_runs_a_named_script_out_of_order.py`.
