# An expired field made a stale hash newer than its backup

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: in a slot that was once recovered, one more lookup for each write of a hash, not measured; [a hidden note](bug-notes-of-expired-fields-filled-a-cluster.md) for each surviving hash whose field expires

After a loss, a hash from an old disk got a new version when a field expired. `restore --keep-newer` then skipped the backup's newer hash, and exited with 0.

The head cannot take the version of the last client's write: 0.2.0 would misread it, and a small hash whose last deadline has gone has no head. So `collection/origin.h` keeps it in a hidden record, only for hashes from before the slot's last recovery.
The record is sealed with the hash's new version, digest and deadline, so any later write voids it without knowing of it. It lasts at least 30 days after the last field expired; a restore that comes after its end keeps the hash, as does one after an owner of 0.2.0 expired the field.
The test is `AnExpiredFieldDoesNotMakeAHashFromAnOldDiskNewer`.
