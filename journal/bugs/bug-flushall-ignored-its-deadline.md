# `FLUSHALL` at a server ignored `GIMBAL DEADLINE`

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

A `FLUSHALL` that came after its connection's deadline deleted every key and said `OK`. So one that was delayed could delete what its sender had written after giving up on it.
The deadline is checked for requests on keys, and a flush is a procedure, whose steps carry none.

Each step of a flush now checks the deadline when it runs, and the flush ends with `UNCERTAIN` once one has missed it. The steps of `SCAN` and `DBSIZE` have no deadline, as before.
`AFlushDeletesNothingAfterItsDeadline` fails without the fix. The proxy refuses a `FLUSHALL` that is late when it would begin, and at first let one that had begun go on.
A tester showed that such a flush deleted a key which was written 3 s after its deadline. The proxy now calls the library's `Flush`, which is new and asks for the time left before each step.
`AFlushBeginsNoStepWhenItsTimeHasRunOut` tests the library's part. The proxy's part was seen only with the tester's script. It was written with the new call, so there is no run without the fix.
