# Idle backups never forgot their `ONCE` outcomes

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

[The fix for wrong wall clocks](bug-a-wall-clock-ended-outcomes.md) caused this, and it was never released. Outcomes filled a tablet's members, and then its owner changed. Minutes later the cluster had no keys, was healthy, and answered `OOM`.

A member forgets only outcomes that lie before the commit point that it knew 72 s ago. A backup learns a commit point in a new epoch only with an entry, and being full it could take none.

A replica with an empty log now notes where its log ends, which is at least the start of its epoch. Asking the owner for the commit point would have done too, but adds two messages for each tablet to every failover.
The story `idle-backups-forget-outcomes` shows it.
