# `gimbal check` wrote to a temporary file whose name could be guessed

- Row: none
- State: fixed
- Found by: an independent model tester, by reading
- Cost: none

With `--prefix X` and no `--record`, the recording went to `/tmp/X.history`, and followed a link that another user had put there. The file is now made by `mkstemp`.

`test_a_temporary_recording_follows_no_link` in `tests/test_check.py` fails without the fix.
