# A power cut behind three disk alarms loses more than a second

- Row: J10
- State: open; no fix is possible within the promises
- Found by: a review of the documented limits
- Cost: none

All three of a tablet's disks were full, the cluster took writes for 15 s more, and the power failed. All of those writes were lost.

After a power cut only the disks hold anything. A write that no disk took is therefore lost, whatever the servers did, unless it was never acknowledged.
So the only fix is to hold or refuse writes while all three disks have an alarm, and [promises.md](../../docs/promises.md) says that a full or slow disk stalls no request.
Space that is set aside only puts off the moment for a full disk, and does nothing for one that hangs.

The promise about the last second is made only for a disk without an alarm. A client that needs more can wait for the disks with `WAITAOF`.
The loss is not taken unasked: `gimbal recover` refuses such disks, [but for one case](bug-disks-that-failed-with-etcd-seemed-fresh.md).

Expected failure: `tests/open/scripts/power_cut_behind_full_disks_loses_more_than_a_second.py`.
