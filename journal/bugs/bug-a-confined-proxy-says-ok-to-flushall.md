# `FLUSHALL` says `OK` and deletes nothing, if the proxy's login has key patterns

- Row: none
- State: open
- Found by: an independent model tester of the clients
- Cost: none yet

The proxy's login was confined to `ads:*`, and the cluster had only other keys. `FLUSHALL` gave `OK`, and `DBSIZE` then 1. A server refuses that user with `NOPERM`. 0.2.0 does the same.

By reading, `Flush` in `src/client/sweeps.cc` finds keys by `GIMBAL SCAN`, which hides foreign ones, so it never sends the command that would be refused. The C++ client shares that code. No fix has been tried.

Expected failure: `tests/open/scripts/proxy_with_a_confined_login_says_ok_to_flushall.py`.
