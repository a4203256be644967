# Quick reads kept a coordinator from waiting for slow writes

- Row: none
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: none

The timeout of a call to etcd grows with failures and with recent latency, but every quick read set it back. A coordinator reads between its claims, so if only writes were slow, each new term began with too short a timeout and was soon taken over.
Each kind of call now has its own history. `EtcdGateway.QuickReadsDoNotKeepItFromWaitingForSlowWrites` is the test.

By reading, coordinators still depose each other while every write takes 500 ms or more, since that is how long a standby waits for a beat. We have not run that.
