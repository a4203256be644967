# An import runs a script under `ONCE` before earlier writes of its key

- Row: 9, 195
- State: fixed
- Found by: an independent model tester of the tools
- Cost: the import checks each command as a server does. Not measured

A file set a key three times, and then had `ONCE ... EVAL`, which set it last. The import exited with 0, and the key had the third value. `ONCE ... BITOP` copied the first of three values. No fault is needed, and 0.2.0 does the same.

`Queue()` in `src/transfer/import_commands.cc` takes the word after the inner command's name for the key, which is here the script's text, or `OR`. So the command is queued under another slot, and races with its own.
That would hold for `LMPOP` and `ZMPOP` too.

The import now asks `CheckRequest()`, the servers' own check, for the key. `test_a_command_under_its_own_name_keeps_its_place_in_an_import` fails without that.
