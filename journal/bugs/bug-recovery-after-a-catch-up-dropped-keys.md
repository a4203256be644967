# After a catch-up and a power cut, keys had neither their new value nor their old

- Row: L9
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A backup caught up after a pause, the power went a second later, and its disk was the only current one. `gimbal recover` then lost the keys that had been
rewritten during the catch-up, although that disk had them.

`FoldIntoOlder` told the disk that the folded copy went as far as `through`, which for a member is the commit point at its install. The copy held later writes. A donor
leaves out every record past the point from which the new epoch goes on, so those keys were sent in no version. The fold now saves the member's present commit point.

`AFoldedCopyIsSavedWithTheCommitPointOfItsRecords` in `src/disk/stream_test.cc` shows it, and was seen to fail without the fix.
