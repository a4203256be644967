# A recruit is never seated around a hub

- Row: none
- State: fixed
- Found by: an independent model tester of the fix of J3
- Cost: a recruit that is the hub owns its tablets while it fills, so their requests wait for priority pulls; not measured

[A hub](../a-hub-beside-a-broken-link.md) kept a tablet on three machines only while its three members stayed. `AroundAHub` considered only those, and `Placement::Complete` wants every link of a recruit whole. So a restart beside a broken link had two effects, and the program before had worse of both.

- On three machines of two servers, the complete copy on the far machine was dropped, and the older keys were left on two. The crash of those lost 128 of 1,000 after a hub's restart, and 488 after a backup's. New writes reached a third machine through a log member.
- Among three servers no tablet served after the hub's restart, until the link was mended.

If the usual choice is on fewer than three machines, `ChooseMembers` now tries two members that stay and a recruit with room (`ApartAroundAHub`). Any of the three may be the hub.
No link at all may be broken between the hub's machine and the other two, since a machine that is cut off wholly would otherwise be tried through each of its servers. After a proposal has stalled, the usual choice stands.
If there is no usual choice, any recruit is taken with which one of the three reaches both others.

The same mistake was in parting. After the hub's whole machine had rebooted, a tablet reached its third machine only by a log member, and the balancer leaves such a tablet alone. `Repair::ReconsiderHubs` now gives it a copy there.

**Checked** by the stories and 1,590 fresh seeds of the swarms, which all passed, and by a trial version of the two swarms on three machines, in which each round began with a cut between two whole machines. No run of 580 lost data or answered wrongly. Fourteen missed the 2 s.
Of the 13 without disks, 11 failed without this change too. We read the other two, and three of those 11. In four the hub's whole machine was lost, which left no three servers that could serve. In one the hub had three broken links of its own.

The tests are `SecondFault.ACrashLeavesEveryCopyOnThreeMachines` and the three after it in `hub_test.cc`, `Hubs.CopiesArePartedAgainAfterThatReboot`, and the story `an-old-key-outlives-a-restart-beside-a-broken-link`.
