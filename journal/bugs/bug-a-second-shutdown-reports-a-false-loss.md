# A second shutdown reports a loss that did not happen

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a shutdown ends one write to etcd later

A cluster was shut down cleanly. Its coordinator was restarted, half of its servers were started, and it was shut down again. The command exited with an error, and said that the other servers had stopped without saying that they had saved everything. Nothing was lost.

A server reports that it has saved only as it exits, so the second coordinator never heard it. The map now records it, and the command waits for that.
`tests/test_stopping.py::test_a_second_shutdown_does_not_blame_servers_that_saved_in_the_first` failed before.
