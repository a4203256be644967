# An import went past a failed command

- Row: none
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Cost: a deletion that follows other keys' writes [waits for them](bug-an-import-waited-at-every-removal.md); see also the table

Slots were sent side by side, and a failure dropped the rest. A `DEL` after the failed command had run, and 99 of the 100 commands before it had not. The error named no command.

Now every earlier command is finished, nothing later is sent once the failure is known, and the error gives the command's number and those of later ones that ran.
A command that only removes waits for all earlier writes, unless it is next to a write of its own key.

Later writes of other slots could still run before the failure. So the import now asks for the types of its keys, follows them through the file, and knows the forms of twenty commands that only a type can make fail.
Those go side by side. After any other command, nothing is sent until it has succeeded. Seconds, in three alternate runs on a busy machine:

| file | before | after |
|---|---|---|
| 50,000 `SET`s | 1.42, 1.49, 1.55 | 1.56, 1.58, 1.49 |
| 50,000 `HSET`s | 1.64, 1.45, 1.55 | 2.14, 2.75, 2.19 |
| 2,000 `INCR`s | 0.08, 0.07, 0.09 | 1.37, 1.42, 1.50 |

**Still open:** a failure that cannot be foreseen: `OOM`, `NOPERM`, `UNCERTAIN`, a full collection, or a type that a client changes meanwhile. Only sending every command alone would prevent that, and the last row shows that it takes 18 times as long.
The tests are `test_a_failed_import_has_run_all_earlier_commands_and_no_later_deletion` and `test_an_import_runs_no_write_after_a_command_that_fails`.
