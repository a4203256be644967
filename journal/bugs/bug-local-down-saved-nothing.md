# With a full disk, `gimbal local down` saved nothing and said that all was well

- Row: L7
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: `local down` can now fail and leave the cluster running; it has a `--force` for that

The command forced the shutdown, ignored its outcome, sent each server two signals and exited with 0. With a full disk no key came back.

Now it asks for an ordinary shutdown, and stops at once with that error if a disk is failing. If the shutdown cannot be had for another reason, such as a dead
coordinator, it asks each server to leave by a queued signal, which never counts as the second one however often the command is repeated. It exits with 0 only if
the coordinator or the last line of the server's log says that each server saved everything. While a server has not saved, nothing else is stopped.

`test_down_fails_and_keeps_the_data_while_the_disks_are_full` shows it, and was seen to fail without the fix.
