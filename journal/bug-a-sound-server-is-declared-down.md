# A server that no fault has hit is now and then declared down

- Row: P27
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

That happened in 4 of the review's 61 runs, on a virtual machine whose host was taking some CPU time. In the three that were examined the server was back within 0.1 s. It did not happen
in the 55 runs that the same check finished at d6fe3d6, apart from the run with 5,960 tablets on slow links, which is [another bug](bug-map-reloads-prolonged-a-failover.md).

The cause is not known. A server that is stopped for 0.45 s is declared down, so a core that stood still would be enough, but nobody has shown that one did. `--grace-ms` allows for such stalls.

`tests/known/scripts/sound_server_is_declared_down.py` looks for it under load with no fault. It passed its one run, so we have no test that is known to show this bug.
