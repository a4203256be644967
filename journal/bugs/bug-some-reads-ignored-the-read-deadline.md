# `SCAN`, `DBSIZE` and an `EXEC` that only reads ignored `--read-deadline-ms`

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: with that flag, these commands get `TRYAGAIN` sooner

While the servers were paused, the proxy kept these three for the whole of `--timeout-ms`, and with them every later reply on their connection. One flag of a request said both
that it has the read deadline and that it may be reordered, shared and sent again like a plain read. These three are no plain reads, so they had neither.

The deadline now has a flag of its own. `DBSIZE` has that time for each tablet, since a whole count of a large map would never fit. `WATCH` keeps the longer timeout, as part of a transaction that writes.
`test_the_read_deadline_covers_every_kind_of_read` fails without the fix.
