# After `SCRIPT FLUSH` at the proxy, `EVALSHA` still ran inside `MULTI`

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy
- Cost: one more lock for an `EVALSHA` of an unknown script; not measured

`SCRIPT EXISTS` said 0 and a bare `EVALSHA` got `NOSCRIPT`, but inside `MULTI` or `ONCE` the script ran and wrote. 0.2.0 does the same.

The proxy passes on an unknown SHA-1 that another request carries, and the owner still had the source from the proxy's earlier `EVAL`.

A node whose scripts were ever flushed now passes on a name that no script has, in place of an unknown SHA-1. The owner answers `NOSCRIPT` in the right place, and a repeat under `ONCE` still finds its outcome.
The rule is in `ScriptResolver`, so it also holds for a server that relays a read.

Doing so without a flush was rejected. A transaction that works today through a restarted proxy, because the owner knows the script, would then be applied without it.

`test_a_flushed_script_runs_in_no_request_that_carries_it` fails without the fix.
