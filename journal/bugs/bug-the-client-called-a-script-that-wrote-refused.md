# The C++ client said "not applied" of a script that wrote

- Row: none
- State: fixed
- Found by: an independent model tester of the earlier fixes
- Cost: a program that tests for `kRefused` to see a script's own error must test for `kScriptError`

A script incremented a key and returned an error. `Call()` gave `kRefused`, which means that nothing was applied, so a caller that went by the outcome charged twice.

Every error but `CONFLICT` was a refusal. Now an `EVAL` or `EVALSHA` whose error has none of the servers' codes ends as `kScriptError`. `kOk` was rejected, since a program that tests for it would take "over budget" for success.

The test is `AScriptThatMayHaveWrittenIsNotCalledRefused`.
