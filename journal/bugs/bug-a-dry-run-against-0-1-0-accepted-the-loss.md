# A dry run against a coordinator of 0.1.0 really accepted the loss

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: an admin command makes one more call before its first question, and none but `shutdown` works with a coordinator of 0.1.0

Between the upgrade of the package and that of the cluster, `gimbal accept-loss --dry-run` emptied the slots, since 0.1.0 ignores arguments that it does not know. `status`, `move` and `rebalance` aborted on its replies.

`AdminClient` now makes sure of each coordinator that it turns to before it asks or orders anything. Neither 0.1.0 nor 0.2.0 tells its version in `/v1/active`, so a new field there
would have shut 0.2.0 out as well. The proof is an answer to `/v1/operations`, which 0.1.0 lacks. Later coordinators refuse unknown arguments themselves. `shutdown` is let through, since the upgrade begins with it.
The test is `test_nothing_is_ordered_of_a_coordinator_of_0_1_0`.
