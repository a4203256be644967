# `FLUSHALL` said `OK` and deleted nothing, if the proxy's login had key patterns

- Row: none
- State: fixed
- Found by: an independent model tester of the clients
- Cost: see the later fix

The proxy's login was confined to `ads:*`, and the cluster had only other keys. `FLUSHALL` gave `OK`, and `DBSIZE` then 1. A server refuses that user with `NOPERM`. 0.2.0 does the same.

`Flush` in `src/client/sweeps.cc` finds keys by `GIMBAL SCAN`, which hides foreign ones, so it never sent the command that would be refused. The C++ client shares that code.

The first fix, which [a later one](bug-a-flush-missed-keys-that-one-server-hid.md) has replaced: a flush that has found no key reads the last slot with `SLOTDUMP`, which is refused to exactly the users from whom a scan hides keys. It then answers `NOPERM`. A `SLOTFLUSH` would have shown the same,
but is a write, which a full server may refuse. A flush that does find one of the login's own keys ends with `UNCERTAIN` and the server's `NOPERM`, as before.

`test_a_proxy_whose_own_login_has_patterns_refuses_a_flush` fails without the fix.

At first that read made a flush `UNCERTAIN` if a large collection was written to its slot just after the scan, as a tester of the fix showed. Its `ERR` now counts as allowed.
The test is `test_a_large_collection_that_is_written_during_a_flush_does_not_fail_it`.
It is a race: it failed 3 runs of 6 without the fix, and none of 10 with it.
