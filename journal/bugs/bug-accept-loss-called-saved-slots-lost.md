# After a power cut, accept-loss called every slot lost

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: the status has one more field for each tablet, and the command's result two

If one server does not come back after a power cut, `gimbal recover` refuses, and the documents send the operator to `gimbal accept-loss 0-16383`. That printed a restore of every slot.
The restore brought back 1,503 of 1,503 keys that had been deleted 5 s before the cut, in tablets whose three disks were all there.

The command called a slot lost if it answered `CLUSTERDOWN`, which after a power cut all of them do.

The status now says of an unavailable tablet whether the disks have all of it, by the test that `recover` uses. The command lists such slots apart, with the time of the oldest disk that it takes, and leaves them out of the restore.
A tablet of which the disks lack any slot is still called lost as a whole. With an older coordinator the command behaves as before.

`test_slots_that_are_whole_on_disks_are_not_called_lost` shows it.

A tester broke the first version. If all the members of a move's new epoch stayed away, it took the donors' old copies for the whole slot, and gave the time of their disks. Such a slot is now called lost again.
The story `donors-disks-do-not-pass-for-those-of-members-who-are-away` shows that.
Another tester did the same with two members away, and a third whose disk had hung. To call the slot lost whenever a new member was away went too far, as a third tester showed: it brought deleted keys back where nothing was lost.
So it is called lost if no disk has its last epoch and any member of that is away or back empty. Otherwise the time is that of the disks with the newest epoch, and not of the donors'.
The stories are `donors-disks-do-not-pass-beside-one-that-had-hung` and `a-moving-slot-is-saved-though-one-new-member-is-away`.

That time was then wrong if the newest epoch had only a new member's partial copy, and the only whole one was on a disk that had hung: the command warned against a backup that had the missing writes.
A slot is now dated by the older of the two, which `test_accept_loss_dates_a_slot_by_the_older_of_its_two_parts` checks. There is still one time for all the slots, that of the one furthest behind; `gimbal status` has each tablet's, before the command is run.
