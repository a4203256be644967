# A relayed `EXEC` was run unchecked

- Row: none
- State: fixed
- Found by: a model's review of the design, and an independent model tester of logins and rights
- Cost: a relayed transaction is parsed once more; not measured

A server with `--no-scripts` ran a script that a replica relayed inside `MULTI`. By reading, a command that only a newer replica knew would have crashed each older member that it was relayed to.

The relay trusted the other server's check, though that server may have other flags and other commands. `Commands::ResolveRelayed` now passes each queued request through the check that a client's gets, and
refuses bytes that do not parse.

`test_an_owner_without_scripts_runs_none` fails without the fix. `Guards.ARelayedTransactionIsCheckedAgain` has the malformed ones.
