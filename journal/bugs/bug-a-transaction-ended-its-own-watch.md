# A transaction ended its own watch

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

A client watched an absent key, and its large transaction created that key and deleted or renamed it. `EXEC` gave nil 20 times of 20 with no other client, so a loop that repeats it never ended.

An absent key is watched by a count of deletions. That count rose when a command ran, and the first run of a costly transaction is thrown away. The second run then saw the first one's deletion.
Deletions are now counted when their entry is taken for the log. The exception is a watched key that is found expired, which counts at once, so that the watch holds when its deletion is logged.

`ATransactionDoesNotEndItsOwnWatch` fails without the fix. `AWatchOfAnExpiredKeyHoldsUntilSomebodyWritesIt` guards the exception, and passes without it too.
