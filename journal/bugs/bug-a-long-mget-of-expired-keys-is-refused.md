# The longest MGET was refused when its keys had just expired

- Row: C5
- State: fixed
- Found by: an independent model tester
- Cost: such a request can hold its shard for an estimated 38 ms at once, and not 30

An `MGET` of 65,000 keys is answered. For up to three seconds after they had all expired it got `ERR the request would take too long`, since a read logs the deletion of each expired key, and that counts against its 30 ms.

A run that is too costly, and has met at least 1,000 expiries, now logs a quarter of a request's worth of them. It runs again once they have committed. With fewer it is refused as before, so that one which is too costly anyway does not run over and over.
The test is `TheLongestMGetIsAnsweredWhenItsKeysHaveJustExpired`.
