# An import from the target's own proxy undid writes

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: no proxy can be a source; a server of that cluster can

A proxy answers `GIMBAL CLUSTER` with an error, which the import took for some other store. It then wrote old values over acknowledged ones, and exited with 0. The check was also skipped if the target had not answered at first.
Now a proxy is refused, and a Gimbal server is taken only once the target has given another tag. The test is `test_the_targets_own_proxy_is_refused`.
