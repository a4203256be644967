# `FLUSHALL` at a server ignored `GIMBAL DEADLINE`

- Row: none
- State: fixed
- Found by: an independent tester
- Cost: none

A `FLUSHALL` that came after its connection's deadline deleted every key and said `OK`. So one that was delayed could delete what its sender had written after giving up on it.
The deadline is checked for requests on keys, and a flush is a procedure, whose steps carry none.

Each step of a flush now checks the deadline when it runs, and the flush ends with `UNCERTAIN` once one has missed it. The steps of `SCAN` and `DBSIZE` have no deadline, as before.
`AFlushDeletesNothingAfterItsDeadline` fails without the fix. The proxy refuses a `FLUSHALL` that is late when it would begin, and lets one that has begun go on.
