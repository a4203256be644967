# A scan was refused beside another client's large write

- Row: P16
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

`SCAN` with `COUNT 10` got `ERR the request would take too long` while a write of 90,000 keys awaited its commit. A step bounded the stored
keys by the count, and then added every pending key of the slot.

A step now takes the pending keys in the order of their hashes, and ends after as many as the count, or as many bytes as stored keys may
have. If the log is too long even to pass through, the step waits for it to drain.

`PendingKeysTest.AScanIsCutAtItsCountHoweverManyThereAre` fails without the fix. `AScanThatIsCutShortGoesOnWithTheNextKey` checks that no
key is skipped or repeated at the cut.
