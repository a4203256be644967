# Two rules of the check from outside always failed

- Row: none
- State: fixed
- Found by: a run of the check from outside
- Cost: none to the program

`loss-in-move` reported lost writes and stale reads in every run, and `spot2` a wrong exit code of `gimbal import`. So neither could show a regression.

Both rules were older than the promises that they judged. One did not read the salvage file, and the other expected an import to refuse lists.

[Their replacements](../judging-a-loss-from-outside.md) demand what is promised now. `tools/promises/test_losses.py` has histories that the judge of losses must fail.
