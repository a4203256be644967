# A backup with a closed standard error was corrupt

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: none

Under `gimbal backup FILE 2>&-` the new file got descriptor 2, so the lines of progress went into it. The command exited with 0, and replaced the last good backup with one that did not restore.
Every subcommand now begins by opening `/dev/null` on any of the three standard descriptors that is closed. The test is `test_a_backup_with_closed_standard_descriptors_can_be_restored`.
