# Standbys depose each other over a large map

- Row: none
- State: fixed
- Found by: [the check from outside](../../CONTRIBUTING.md#the-check-from-outside), in `many-tablets` with seed 407621
- Cost: none

With 5,960 tablets, a server and the active coordinator were killed together. Tablets were out for 2.76 s, and the proxy gave up 12 requests. The cores were half idle.

The first standby took 0.58 s from its claim to being active. After 0.53 s the other said that it had stopped beating, and claimed the next term. The first then did the same to it.
So the coordinator that stayed became active 1.7 s after the first claim.

A claimant read the whole map from etcd before its first beat, which took 0.13 to 0.7 s in a repeat on busy cores. A standby now reads it as soon as the holder is 250 ms late, and before it claims.
Every transaction changes the head, and the claim compares the head, so what it read still holds if the claim succeeds. If that read fails, it reads after the claim, as before.
The test is `Leadership.NoSuccessorIsDeposedWhileItReadsALargeMap`.
