# A second start on an empty folder passed for the disk

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: `--auto-recover` waits for an operator if a member had saved nothing yet of a tablet that it had just been given

After a power cut a server started without its volume, and `--auto-recover` waited. After a second such start it went on, and 100 writes that `WAITAOF` had confirmed were lost.
The first start had written a block with the cluster's number, which was all that the check looked at.

A member of the last epoch must now bring some copy of the tablet. That covers one missing shard folder and another cluster's disk too.
`gimbal recover` asks it of one member of a settled epoch. Asking it of each made it refuse [an unwritten tablet](bug-idle-epochs-passed-for-lost-writes.md) whose stand-in's disk had hung.
Holding back the first block would not do, since the server may write for other tablets.

Test: the story `a-second-start-makes-no-disk`.
