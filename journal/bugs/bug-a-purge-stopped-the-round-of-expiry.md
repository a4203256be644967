# A purge of fields stopped the expiry of other slots

- Row: none
- State: fixed
- Found by: an independent model tester of the core
- Cost: none measured

The round stayed at a slot for as long as its reviews had work, which on a busy shard was for as long as fields kept expiring.
The round now only adds the slot to those that are hurried, and those take turns. The test is `KeysOfOtherSlotsExpireDuringALongPurge`.
