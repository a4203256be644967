# A name that did not resolve stalled failovers and commands

- Row: P24
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a name that has moved costs one more failed call

The HTTP library looks names up outside all its timeouts. So a dead member of etcd whose name went unanswered cost a failover 10 s, and a dead coordinator's name cost `gimbal status` as much.
`HostAddresses` now looks a name up on a thread of its own, waits no longer than the call may, and keeps the last answer. `Resolver` would not do, since it knows only one of a name's addresses.
The tests are in `tests/faults/test_names.py`.
