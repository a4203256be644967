# A flush that the proxy's login may not run was answered late, or with `UNCERTAIN` or `OK`

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy
- Cost: none beyond that of the linked fix

With key patterns, `NOPERM` came after 12 to 15 s beside 100,000 keys of others, since each hidden key cost a request. With keys of its own the login got `UNCERTAIN`.
So did a read-only login, or `OK` in an empty cluster. Nothing was deleted.

`Flush` in `src/client/sweeps.cc` learnt of the right only after its scan, or from a refused `SLOTFLUSH`, and took every failed step for an unknown outcome.

[The scan itself is now refused](bug-a-flush-missed-keys-that-one-server-hid.md), and that `NOPERM` is passed on if no deletion has been sent. Servers of 0.2.0 do not refuse it.

`test_a_flush_that_the_proxys_login_may_not_run_is_refused_as_such` fails without the fix, for both kinds of login.
