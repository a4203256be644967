# One user's deeply nested reply broke the proxy for all

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: none

Each of 17 `ONCE … TRANSACT`s held a `SETV` that repeated the outcome before it. The last reply nested 17 deep, which the proxy takes for damage, so it dropped its shared connection at every retry.

[Outcomes now answer only their own requests](bug-once-names-crossed-key-patterns.md). Where there is no print to compare, `SETV` and `DELV` still repeat nothing but a version or a conflict. So no reply nests
deeper than a script's 12 levels and a transaction's one.

`Once.TheLibrarysNamesTakeOneRecordAndCannotNestReplies` shows it.
