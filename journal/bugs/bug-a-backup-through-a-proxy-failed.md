# A backup through a proxy failed, and blamed the owners

- Row: none
- State: fixed
- Found by: an independent model tester of the tools
- Cost: none

`gimbal backup --servers PROXY` said that a slot kept changing its owner, in an idle cluster. The proxy sent `SLOTSNAPSHOT` to backups, like any read, and only the owner has snapshots. The tool counted each `GONE` as a change of owner.

The command table now says that it goes to the owner. `test_a_backup_can_be_seeded_with_a_proxy` fails without that.
