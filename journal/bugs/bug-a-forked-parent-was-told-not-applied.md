# A parent was told that a write was not applied, though its child had applied it

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: a write that is unfinished at a `fork()` and then fails is `kUncertain` in the parent too

Only the child counted forks, and only when it sent. So a parent whose write timed out unsent said `kTimedOut`, and a retry counted twice. Now both sides count, and the router looks
whenever a request's alarm rings or its reply comes. The test is `AWriteThatWasUnsentAtAForkIsUncertainInTheParent`.
