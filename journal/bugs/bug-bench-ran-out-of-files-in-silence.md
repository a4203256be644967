# gimbal bench ran out of open files in silence

- Row: J124
- State: fixed
- Found by: the project, in its documents
- Cost: none

With more connections than it might open, `gimbal bench` could not reach some servers, and reported only their failed requests. It opens connections as it needs them, and a failed `socket()` looks like a server that is down.

Once it has the map, it now refuses a run whose connections to the owners of its keys do not fit in its limit, and says what to change. The test is `test_more_connections_than_it_may_open_are_refused`.
It does not count connections to backups, or its few other files, so a run just under the limit can still meet it.
