# Quick reads kept a coordinator from waiting for slow writes

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: after two takeovers within 8 s, and then while beats are over 333 ms apart, a standby waits longer for a coordinator that has crashed: up to 4 s, and 500 ms again after at most 24 prompt beats

The timeout of a call to etcd grows with failures and with recent latency, but every quick read set it back. A coordinator reads between its claims, so if only writes were slow, each new term began with too short a timeout and was soon taken over.
Each kind of call now has its own history. `EtcdGateway.QuickReadsDoNotKeepItFromWaitingForSlowWrites` is the test.

With writes of 250 ms, three coordinators made 13 claims in 10 s before the change, and none after it.

With writes of 600 ms they still made 18, since a standby waited only 500 ms for a beat. The same happened with 5,960 tablets on slow links, where a claim and the loading of the map took 0.4 to 1 s:
each winner was deposed before its first beat, over 80 claims in one run.

A standby's wait now doubles when one takeover follows another within 8 s, and then stays at up to 1.5 times the gaps that it sees between one holder's beats. Each prompt beat takes back a twelfth. The first two crashes of
coordinators in a calm cluster are still noticed after 500 ms. With writes of 600 ms, three real coordinators then made no claim in 10 s. The run with 5,960 tablets was not repeated.

`Leadership.SlowWritesDeposeNobodyForLong` and `ASuccessorGetsTheTimeToLoadALargeMap` fail without that, and `AStandbyIsQuickAgainOnceTheBeatsAre` shows the way back.
A failover still needs a write to etcd, and a call that takes over 2 s still fails.
