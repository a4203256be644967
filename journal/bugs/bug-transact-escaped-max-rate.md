# `TRANSACT`, and any `MULTI` through the proxy, escaped `max-rate`

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: none

With `max-rate=100`, 20,000 commands ran in 3 s in `TRANSACT`s of 50. The session counted only what `MULTI` had queued.

The check of a request now puts the number of its commands in its route, for `EXEC`, `TRANSACT` and either under `ONCE`.

That alone made long transactions through the proxy fail for good: the first attempt was charged, and refused as `LARGE` for the shared connection, and the second found
the user in debt. Such a refusal now gives the charge back.

`test_a_transaction_counts_as_its_commands` fails without either part.
