# A new member with a blank disk makes a recovery refuse

- Row: none
- State: fixed
- Found by: `swarm-of-restarts`, with the fresh seed 7001007
- Cost: a server that has joined has one small file, even if it never had a copy

A server joined with no files of the cluster. Slots were moved to it and to two new backups, and the power failed 52 ms after their epoch had started. The three donors' disks had the slots whole, and yet `gimbal recover` refused.

No disk had the new epoch yet, and one of its members came back with no files of this cluster. [A recovery must refuse](bug-recover-took-the-donors-of-an-old-move.md) when a member's disk has been emptied and the others may have hung,
and it cannot tell that from a disk which was still blank. So the refusal is that fix's cost. `gimbal accept-loss` goes on from the donors' disks, but calls the slots lost.

A server now writes one block as soon as it has joined a cluster with tablets. We had feared that this changes which cluster a blank server may join afterwards, but a folder without copies waits for no map. The refusal is left only for a cut in a server's first 100 ms.
