# Fresh starts, and unattended recovery

## A full disk starts afresh

After a failed write no file may go until every copy has been saved again, so a full disk needed room for its data once more, and [failed attempts took that room](bugs/bug-room-made-bit-by-bit-was-eaten.md).
Those files are worth nothing once two other servers have synced all that they can hold. The shard now asks that with the query that `WAITAOF` uses, and then removes them.

- **Not the coordinator's word.** Settled tablets are not in reports, and a disk without an alarm may still lack a slot. The query proves each tablet up to a version, and needs no new message.
- **Only if it makes the room.** A stale disk is better than an empty one that stays full.
- **Only with settled tablets.** A donor's copy, or one that was loaded, may be on no other disk.

Two full disks of one tablet wait for each other, by design. A disk that is only [too slow](bugs/bug-a-hot-slot-makes-files-grow-on-a-slow-disk.md) keeps its files until it is full: they are long, but they are current.

## Recovery as a policy

`--auto-recover` gives the order of `gimbal recover` each second while a tablet is unavailable. It adds no path, only two refusals, for what that command leaves to the operator's eye:
a server that is back without its files, and a disk that is over 10 s newer than the coordinator's notes. In the second case no coordinator was watching, and the disks could be copies from any time since.

It is off by default. A power cut loses acknowledged writes, and we promise that the cluster refuses to serve until someone accepts that. The flag is that consent, given in advance.
