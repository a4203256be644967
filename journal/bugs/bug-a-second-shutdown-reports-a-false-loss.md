# A second shutdown reports a loss that did not happen

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

A cluster was shut down cleanly. Its coordinator was restarted, half of its servers were started, and it was shut down again. The command exited with an error, and said that the other servers had stopped without saying that they had saved everything. Nothing was lost.

Probably only the first coordinator had their last reports, so the second cannot vouch for them. We had no time to try a fix. `tests/known/test_operations.py::test_a_second_shutdown_does_not_blame_servers_that_saved_in_the_first` shows it, and is expected to fail.
