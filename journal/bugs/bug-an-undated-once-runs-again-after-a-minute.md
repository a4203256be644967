# A `ONCE` without `@born` runs again after its 60 s

- Row: J22
- State: open
- Found by: the journal, and then an independent model tester
- Cost: none

An `INCR` under an undated name was repeated after 130 s, and counted twice.

A late repeat has the same bytes as a first request with that name, which must run. To tell them apart a server must remember every name for ever, [which no bounded memory can](../a-floor-under-forgotten-outcomes.md).
Only the request can say how old it is. `@born` does, and a later `SINCE` says that it is new.

The expected failure is `tests/open/scripts/undated_once_runs_again_after_a_minute.py`.
