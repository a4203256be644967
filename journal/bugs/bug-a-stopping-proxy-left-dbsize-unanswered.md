# A stopping proxy left a DBSIZE unanswered

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: none

This was J57. A `DBSIZE` of 178 slow parts was under way when the proxy got SIGTERM. Its connection was closed with neither a result nor an error.

Each part had a whole timeout, and nothing could end the count. Now it asks for the time left before each part, as a flush does. One function, `TimeLeftUntil`, ends `DBSIZE`, `FLUSHALL` and `WAITAOF` with their connection or the proxy. The count gets `TRYAGAIN`.

`ACountTakesNoStepOnceItsTimeHasRunOut` tests the client's part. The proxy's was checked with the script that showed the bug, which needs servers that stall in step and so is not kept.
