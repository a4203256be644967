# A second shutdown reports a loss that did not happen

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

A cluster was shut down cleanly. Its coordinator was restarted, half of its servers were started, and it was shut down again. The command exited with an error, and said that the other servers had stopped without saying that they had saved everything. Nothing was lost.

Probably only the first coordinator had their last reports, so the second cannot vouch for them. We had no time to try a fix. `tests/known/scripts/second_shutdown_reports_a_false_loss.py` shows it, and is expected to fail.
