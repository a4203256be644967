# A recruit is never seated around a hub

- Row: none
- State: open
- Found by: an independent model tester of the fix of J3
- Cost: none

[A hub](../a-hub-beside-a-broken-link.md) keeps a tablet on three machines only while its three members stay. `AroundAHub` considers only those, and `Placement::Complete` wants every link of a recruit whole. So a restart beside a broken link has two effects, and the program before had worse of both.

- On three machines of two servers, the complete copy on the far machine is dropped, and the older keys are left on two. The crash of those lost 128 of 1,000 after a hub's restart, and 488 after a backup's. New writes reach a third machine through a log member.
  `tests/open/scripts/restart_beside_a_broken_link_leaves_old_keys_on_two_machines.py` shows it.
- Among three servers no tablet serves after the hub's restart, until the link is mended. `tests/open/scripts/restarted_hub_leaves_every_tablet_down.py` shows it.

No fix has been tried. Left to try: when two members stay, let `ChooseMembers` take any server with room that makes three machines and a hub with them, if the usual choice would be on fewer. That server may be the hub itself.
