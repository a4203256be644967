# `gimbal recover` took a move's donors, though no disk had the epoch that had been serving

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: `recover` refuses in one more case, in which the operator must bring a disk or run `gimbal accept-loss`. That includes a cut in the first tenths of a second of a move, if one of its members then has no files

The power failed in a slow move to three new servers, and those came back with empty folders. `gimbal recover` exited with 0, and every write since the move began was gone.

It compared the disks only with the settled epoch. It cannot simply demand the last one that started, since a cut may keep a young epoch from every disk.

Now it also refuses if a member of the last epoch that started is back without any file of this cluster, no other has kept running, and no disk has that epoch.
A member that comes back with an old disk of its own still passes for one that lagged, as the manual said.

The story `recover-takes-no-donors-disk-alone` fails with `recover.forgets_a_started_epoch` planted.

The first fix refused only if all three came back empty. With two of them empty, and a third whose disk had hung before the move, `recover` still went on from the donors, though the status said that the disks did not have the tablet.
That was found by reading, and `recover-takes-no-donors-disk-beside-one-that-had-hung` shows it. The command and the status now use one test.
