# A restore kept an old value that an expired record had replaced

- Row: none
- State: fixed
- Found by: an independent model tester, by reading
- Cost: none

After a loss, an old disk had a key without an expiry. The backup had a later value of it, which had expired since. `gimbal restore --keep-newer` passed over the
expired record, and so the older value stayed for good.

`SLOTLOAD NEWER` now deletes a key whose version is below that of an expired record. `Slots.ALoadThatKeepsNewerKeysDeletesOlderOnesIfTheSavedOneHasExpired` fails without that.
