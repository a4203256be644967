# Two members that reach neither the coordinator nor each other are not replaced

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

Two servers were cut off from the coordinator and from each other, while all other servers and the clients reached both. Their common tablets answered `UNCERTAIN` or `TRYAGAIN` for the whole 30 s.

Only those two know of the broken link, and the coordinator hears neither. The third member has no complaint. No fix has been tried. The status says that the cluster is not healthy.
`tests/known/scripts/two_unheard_members_are_apart.py` shows it.
