# Two backups, or a backup and another user, shared one unfinished file

- Row: L18
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a backup that is killed leaves a file which the next backup no longer overwrites

Two backups to one name that overlapped replaced a good file with a mixture that could not be restored, and one of them exited
with 0. A user who could write in the folder got all the data by leaving a file called `NAME.partial` there.

Every backup wrote to `NAME.partial`, opened it without `O_EXCL`, and then opened the name a second time for the stream.

The file is now made by `mkostemp`, so it is new, has a name of its own and has mode 0600. Everything is written and synced through
that one descriptor. Of two backups that overlap, the one that ends last stays, and it is whole.

`test_a_backup_shares_its_file_with_no_other_backup_and_no_other_user` shows both cases, and fails without the fix.
