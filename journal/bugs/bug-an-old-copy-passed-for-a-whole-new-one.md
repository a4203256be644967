# An old complete copy and a new partial one passed for a complete new one

- Row: L10
- State: fixed
- Found by: an independent model tester
- Cost: `gimbal recover` waits for the donors in more cases, and `gimbal accept-loss` calls a slot lost in two more. A report, and the status, may list a range of a disk twice. A report has one more field. With servers of format 3, `gimbal recover` waits for the donors of every tablet that had not settled, even the lost member of a repair

A slow move to three new servers took writes and was cancelled, and the power failed while the old members caught up. The new servers were slow to boot.
The status showed three complete copies of the newest epoch, and `gimbal recover` exited with 0 without the 15,000 writes of the move.
The same happened in a repair with one server away, when two members had restarted and been recruited again.

A shard reported one holding for each slot. It took the epoch from its newest loaded copy, and called it complete if any of them was. The recovery then saw no reason to wait for the donors.

It now reports the two copies apart. `story/recover-awaits-the-donors-of-a-cancelled-move` fails with `disk.lists_two_copies_as_one` planted. Both of the tester's runs, with real processes, now lose nothing.

A server of format 3 still reports the two as one. So a newer one now says in its report that it lists them apart. While a tablet has donors, the coordinator takes any other server's complete copy of an epoch after the settled one
for a partial copy above a complete one of the settled epoch. `story/recover-awaits-the-donors-of-servers-of-format-3` and `story/disks-of-format-3-lack-a-middle-epoch` fail with `recover.believes_format_3` planted.
With real servers of 3e19b13 under a newer coordinator, the cancelled move lost its 15,000 writes before this. Now `gimbal recover` refuses until the donors are back, and then loses none.
The older copy's true epoch is not known. To count it for nothing would refuse that recovery even with every server back, so it is taken to be the settled one. A coordinator of format 3 has none of these rules.

The status could also say that the disks had all of a tablet when they lacked a whole epoch, and `gimbal accept-loss` then gave the time of the cut. Two such cases are now called lost:

- The slots were sent on again before they were complete, and no disk has an epoch in between. The map does not keep that epoch's members, so the test is that three members or donors have no copy, and one of them is away or back empty.
  The stories are `the-disks-lack-a-middle-epoch-whose-members-are-away`, `the-disks-lack-a-middle-epoch-beside-one-that-had-hung` and `one-sound-disk-has-a-middle-epoch`.
  The first version of the rule failed the second, since the disk that hung still had a copy from before the settled epoch.
  The next took the proposals that a power cut leaves for such epochs, and refused a second recovery in `known/a-second-recovery-ends-after-many-writes`. Epochs before an accepted loss no longer count.
  Other proposals that never started can still make `gimbal recover` refuse needlessly, if every member is filling and a server is back empty.
- An epoch served though its start was never recorded, and all of its members are away or back empty. The story is `the-disks-lack-an-epoch-whose-start-was-not-recorded`.

The second story also showed that a disk which hangs just after that epoch has reached it counts as having the epoch. So `gimbal accept-loss` now dates a slot by the best disk of every epoch back to its newest complete copy,
and takes the oldest of those times. That can be earlier than the truth, if a filler crashed and the others carried on. `test_accept_loss_dates_a_slot_by_a_part_in_the_middle` checks it.

Neither rule is exact, since a disk that hung looks like one that a young epoch never reached. The time can still be too late if such an epoch's only members that are back had hung disks,
and either its start was not recorded or those disks have a copy of another epoch from the settled one on. `gimbal recover` waits for the absent servers in those cases too.
To count every proposal with one absent member would call many slots lost after an ordinary cut, and their restore would bring deleted keys back.

**What is left** is that late time and the needless refusal. `known/a-hung-disk-does-not-vouch-for-an-unrecorded-epoch` shows the first, for a start that was not recorded,
and `known/a-proposal-that-never-started-stops-no-recovery` the second. Both are expected to fail. To end the refusal, the map would have to keep which of its earlier epochs started, and we did not build that.

With all servers at format 3, a tester also saw `gimbal recover` go on without the last 17 to 648 writes of a burst of 120 MB, in 3 runs of 10. Those servers' disks were probably behind, as a later run's alarms showed, but that was not recorded in the runs that failed.
Four runs with servers of format 4 lost nothing.

The rest went with [the redesign](../a-recovery-is-one-decision.md). Each copy now has its own time, and [the loss is measured](../measuring-a-loss.md). The stories that showed the open cases pass.

## The end of a burst, on today's recovery (J15)

We ran the case 15 times with real processes: a capped move to three new servers, a burst of 120 MB in 15,000 writes, a cancel, and a kill of every server 0.05 to 1.5 s later. With only the old members back, `gimbal recover` refused every time. With all back, it lost no write.
A fault that struck three runs in ten would have shown with a chance of over 99%. A disk that is behind does lose the end of a burst, and one that is over a second behind is [J10](bug-a-power-cut-behind-three-alarms-loses-more.md). The suspicion is closed.
