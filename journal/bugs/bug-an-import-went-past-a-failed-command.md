# An import went past a failed command

- Row: none
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Cost: a deletion that follows other keys' writes [waits for them](bug-an-import-waited-at-every-removal.md)

Slots were sent side by side, and a failure dropped the rest. A `DEL` after the failed command had run, and 99 of the 100 commands before it had not. The error named no command.

Now every earlier command is finished, nothing later is sent once the failure is known, and the error gives the command's number and those of later ones that ran.
A command that only removes waits for all earlier writes, unless it is next to a write of its own key.

**Still open:** later writes of other slots may have run before the failure. Only one round trip for each command would prevent that, which would make every large import many times slower; it was not built.
The test is `test_a_failed_import_has_run_all_earlier_commands_and_no_later_deletion`.
