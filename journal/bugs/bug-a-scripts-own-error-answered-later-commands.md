# A script's own error became the reply to later commands

- Row: none
- State: fixed
- Found by: an independent model tester of the earlier fixes
- Cost: none

After a script had returned `TRYAGAIN_LATER ...`, the connection's next commands in that slot were not run, and got the same text. [Stopping pipelines](../a-pipeline-stops-at-its-first-refusal.md) brought this in; no release has it.

A script may not use a reserved code as a whole word, but the stops matched a prefix. So did the nil of a watched `EXEC`, the outcomes that `ONCE` keeps, and the C++ client's `OOM` and `NOAUTH`. All now use `HasCode`, beside the one list of codes.

The test is `AScriptsOwnErrorStopsNothing`.
