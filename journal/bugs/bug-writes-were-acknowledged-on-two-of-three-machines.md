# Writes were acknowledged on two machines while a third was up

- Row: none
- State: fixed
- Found by: the project's own journal; reproduced by an independent model tester
- Cost: A fourth copy of each write while copies share a machine (not measured). A SIGTERM on a full third machine refuses writes once they have filled it to 95%.

A tablet whose copies shared two machines took writes while a third had room but had not had its turn, as after a reboot, and for ten minutes after a SIGTERM on a full third machine.
After a reboot, the crash of the other two machines lost all of 2,000 acknowledged writes.

Refusing had been the only remedy, and was too costly for those cases. They now get [a log member](../writes-beside-a-full-third-machine.md#log-members) on the third machine, and the same run loses none of 2,000.
That entry also says why older keys that do not fit stay on two machines, and why a machine that is cut off counts as down. `gimbal status` had called such a machine's servers plainly `up`, and now says from whom they are cut off.

The story `a-write-during-a-stop-on-a-full-third-outlives-two-machines` shows it, as do `Machines.APlannedStopOnAFullThirdPutsNoWriteOnTwo`, `…ARebootedOneGetsEveryWriteFromTheMapThatAdmitsIt` and `…OneThatIsCutOffCountsAsDownAndTheStatusSaysSo`.
