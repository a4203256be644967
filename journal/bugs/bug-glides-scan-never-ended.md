# GLIDE's scan never ended while any slots moved

- Row: none
- State: fixed
- Found by: an independent model tester of stock libraries
- Cost: none

GLIDE scans a node afresh if its `cluster_my_epoch` has changed meanwhile. That was the version of the whole map. While one slot moved now and then between two other servers, a scan listed 244,076 keys in 30 s, and only 10,024 of the 50,000 distinct ones.

The epoch now changes only with the slots that the address scans: those that it owns or covers. A slot that leaves and returns during a scan is covered in between, so it needs no new epoch.
Two threads may give different versions for the same slots, so a client that reconnects may scan one node again. Equal epochs always mean equal slots.

The test is `ANodesEpochChangesOnlyWithTheSlotsThatItScans`.
