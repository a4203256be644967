# `EVALSHA` escaped a user's key patterns

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: none

A user with `~ads:*` read and overwrote `billing:{a}`, by `EVALSHA` in a `MULTI` through a proxy that lacked the script. A replica that lacked both the slot and
the script relayed such a read too.

A confined user's patterns travel in a line before the script's source. An unknown SHA-1 was passed on with no such line, and the next node resolved it
as the proxy's login, or as nobody.

The line is now put before whatever the request has, a source or a SHA-1, and the node that knows the script keeps it. A server of 0.2.0 answers such a SHA-1 with `NOSCRIPT`.
Answering `NOSCRIPT` at the first node was rejected: a repeat under `ONCE` must find its outcome at a node that has never seen the script.

`test_patterns_hold_for_a_script_that_only_the_owner_knows` fails without the fix.
