# The upgrade from 0.1.0 made a returning backup skip writes

- Row: none
- State: fixed
- Found by: an independent model tester of copies
- Cost: a member that is behind at the upgrade from 0.1.0 gets whole slots, not only the changes; not measured

A backup of 0.1.0 missed some writes, and the cluster was upgraded before the repair had settled. The backup then lacked 32 of 32 acknowledged writes for good.

Format 1 logs an inherited entry under its own version. A load made that the slot's `last_write`, which the handover took for a commit point that the backup had reached. A horizon could be set to such a version too.

When the blocks of format 1 end, the load now moves a copy that has applied all it inherited to the start of its epoch, and dates every last write at the copy's end. It takes no horizon from those blocks.
A running 0.2.0 may already hold such a `last_write`, so a copy now skips epochs only if it shows that it has that write.

Dating each entry no earlier than the start of the installed epoch would be simpler, and is wrong: a sealed copy also applies older entries, in an epoch that may never have started.

By reading, a partial copy of 0.1.0 can have such a version as its `since` too. That is left as it is: raising it would open a gap beneath the copy wherever its donors are from an earlier epoch.

`story/an-upgrade-lets-a-returning-backup-catch-up` fails with `format1.entries_pass_for_commit_points` planted. `Format1.AnInheritedEntryCommitsAtTheStartOfItsEpoch` checks the load.
