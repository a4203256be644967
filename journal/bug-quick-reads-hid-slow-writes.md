# Quick reads kept a coordinator from waiting for slow writes

- Row: none
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: none

The timeout of a call to etcd grows with failures and with recent latency, but every quick read set it back. A coordinator reads between its claims, so if only writes were slow, each new term began with too short a timeout and was soon taken over.
Each kind of call now has its own history. `EtcdGateway.QuickReadsDoNotKeepItFromWaitingForSlowWrites` is the test.

With writes of 250 ms, three coordinators made 13 claims in 10 s before the change, and none after it.

**Still open:** with writes of 600 ms they made 18, since a standby waits only 500 ms for a beat. `tests/known/scripts/slow_etcd_writes_depose_every_coordinator.py` shows that.
