# A server does not start after several power cuts in a recovery

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

Three servers of 192 MiB held one slot of 100 MiB, which was rewritten all the time, and the power failed again and again a few seconds into `gimbal recover`.
At the third cut one server refused to start, since its files did not fit in `--memory`. That happened in three of five runs. Nothing was seen to be lost, and runs with one cut in each recovery passed.

The cause is not established. A load may hold the older, unfinished copies of the slot beside its new image until that ends. No fix has been tried, nor has a start with more memory.

`tests/known/scripts/server_does_not_start_after_cuts_in_a_recovery.py` shows it, though not in every run.
