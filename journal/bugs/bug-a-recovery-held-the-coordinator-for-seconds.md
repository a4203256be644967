# A recovery held the coordinator for seconds

- Row: none
- State: fixed
- Found by: a test that failed now and then, `test_the_way_back_when_etcd_has_lost_its_data`
- Cost: none; it does less work

After etcd had lost the map, `gimbal recover` recovered every slot, and then failed with "none of slots 0-16383 is unavailable". That happened in 7 of 55 runs on a busy machine.

The coordinator had spent 3 to 8 s of one turn on the plan, and heard nobody meanwhile. After 5 s its API answered that the change was not recorded yet. The command asked again, and by then nothing was left to recover.
A profile put 92% of that time in `Survey::SpansOf`. Where no coordinator has notes, the check for failing disks gathered all of a tablet's spans anew for each cut. Nearly every slot has a cut of its own, so the work grew with the square of a tablet's slots. Each status of unavailable slots did the same.

`Holders` in `recovery_checks.cc` now reads a tablet's spans once, and the checks of each cut ask it. The coordinator's processor time for the whole recovery fell from 3.2 s to 0.3 s.
The test now also allows it only 2 s, and fails without the fix.
