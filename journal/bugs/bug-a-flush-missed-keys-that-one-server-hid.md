# `FLUSHALL` said `OK` and left keys, if only some servers confined the proxy's login

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy
- Cost: at a server of 0.2.0, each step of a flush's scan takes two round trips; not measured

The proxy's login got `~app:*`, and the servers were reloaded one by one. A `FLUSHALL` in between said `OK`, and left 20 keys of 40. 0.2.0 does the same.

`Flush` in `src/client/sweeps.cc` took an empty page of `GIMBAL SCAN` for empty slots, but a server hides others' keys from a confined login.
[The earlier fix](bug-a-confined-proxy-says-ok-to-flushall.md) asked about the right only once, at the last slot, and only if the scan had found nothing.

The flush now scans with `TOFLUSH`, and a server checks that request as it would a `FLUSHALL`. So every page comes from a server that hides nothing, and the earlier probe is gone.
A separate probe at each server was rejected, since a reload or a move could come between it and the scan.

A server of 0.2.0 answers that word with a syntax error, and is then asked for a plain scan. So it is flushed as before, and it can still hide keys from a confined login until it is upgraded.

`test_a_flush_fails_if_one_server_hides_keys_from_the_proxy` fails without the fix. `AFlushWorksAtAServerThatKnowsOnlyThePlainScan` covers the older servers.
