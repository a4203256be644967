# A standby of 0.2.0 never parted a tablet with a fourth member

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a tablet with a log member is stored twice in etcd, and such an update copies the map once; not measured

In an upgrade, a new coordinator seated [log members](../writes-beside-a-full-third-machine.md#log-members) and crashed. Its standby, of 0.2.0, left them as stand-ins for ever, so the older keys stayed on two machines. Log members had brought this in.

0.2.0 reviews stand-ins only in tablets that have absentees. We judged three ways to make it act, by reading.

| what it is shown | |
|---|---|
| The log member as an absentee | The copy is made, but the tablet settles with four members, which its balancer does not expect. |
| That, and a move to three of them, in the map | It ends well, but servers and the status would see a move that does not exist. |
| **The same, only in etcd** | The true tablets follow the end of the stored update, where 0.2.0 does not read. |

A queued tablet is stored as under way, since by reading 0.2.0 fails a check on one with four members. So a paused wave with a log member goes on under such a standby.

The tester's script, with the real 0.2.0, then had all 25,000 records on the third machine. `PlannedStop.ACoordinatorThatKnowsNoLogMembersReadsThemAsMovesThatItCanFinish` checks both readings of the store.
