# A script's error said `APPLIED` though nothing was written

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy
- Cost: none

A script wrote, and then raised `redis.error_reply('APPLIED already')`. Its write was undone, but the reply began with `APPLIED`, which means that the writes stay.

[The fix that brought that code](bug-a-scripts-error-said-not-applied.md) did not reserve it. `PrefixFor` in `src/command/script/scripts.cc` now puts `ERR` before it if no write stays. Otherwise it is true, and is left alone.

`ItsOwnErrorSaysAppliedOnlyIfWritesStay` fails without the fix.
