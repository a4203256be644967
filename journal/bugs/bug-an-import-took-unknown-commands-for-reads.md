# An import took unknown commands for reads

- Row: 194
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: at a source that hides `COMMAND`, a read that Gimbal lacks, such as `XRANGE`, fails an import too

The import's login at Redis could read and ask `INFO`, but not `COMMAND`. A worker ran `BLPOP` meanwhile, which shifted the pages of the list. The import exited with 0, and lacked a job that nobody had touched.

Without `COMMAND`, it looked commands up in Gimbal's own table, and took any that was not there for a read. Those are now [unclear](bug-an-import-missed-transactions-at-a-gimbal.md), but for what replicas, sentinels and monitors keep sending.

`test_a_source_that_hides_what_its_commands_do_is_doubted` fails without the fix.
