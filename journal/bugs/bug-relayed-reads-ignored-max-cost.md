# A relayed read escaped `max-cost-ms`

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: one more field in a relayed read, in format 7

A user with `max-cost-ms=1` was refused a `SINTERCARD` at the owner, and got its answer from a replica that lacked the slot. The member ran the relayed read as no user.

The limit now travels with the read. A server of 0.2.0 ignores it. `test_a_users_limit_on_cost` fails without the fix.
