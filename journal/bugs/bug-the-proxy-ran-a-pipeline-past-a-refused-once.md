# The proxy ran a pipeline past a refused ONCE

- Row: none
- State: fixed
- Found by: an independent model tester of the earlier fixes
- Cost: after a `FLUSHALL` has got `TRYAGAIN`, so may all its connection's commands for 0.3 s

An increment under `ONCE` got `TRYAGAIN`, and the `EXPIRE` behind it ran. The repeat then made a key that never expired.

`ONCE`, `TRANSACT` and `FLUSHALL` run alone, so the proxy noted no keys for them, and [a stop](../a-pipeline-stops-at-its-first-refusal.md) goes by keys.
`AddKeys` now follows what a command carries. In `KeyStops`, a write that names no keys shares one with every request.

The test is `test_a_refusal_stops_and_is_stopped_by_keys_that_are_not_named`.
