# A script that had written answered "not applied"

- Row: none
- State: fixed
- Found by: two independent model testers
- Cost: such an error has one more word than in Redis

A script wrote, and returned the result of a failed `redis.pcall`. The client got the server's own `ERR` or `WRONGTYPE`, which are promised to mean that nothing was applied, and the write stayed.
If the error was that of a `SETV` whose `ONCE` was dated too far ahead, the proxy took it for one about its own name. It repeated the script until its timeout, and then said `TRYAGAIN`.

Such an error now gets `APPLIED` in front, if the script's writes stay. Without writes, the error about a date gets `ERR` in front, like the others that clients act on.
Undoing the writes was rejected, since [that broke rate limiters](../scripts.md). An expired key that the script merely met does not count as a write.

`ScriptTest.AnErrorThatComesWithWritesDoesNotSayThatNothingWasApplied` and `ScriptTest.TheRefusalOfAnInnerNameIsNotTakenForThatOfItsOwn` fail without the fix.
