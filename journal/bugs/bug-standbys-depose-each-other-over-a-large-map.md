# Standbys depose each other over a large map

- Row: none
- State: open
- Found by: [the check from outside](../../docs/testing.md#the-check-from-outside), in `many-tablets` with seed 407621
- Cost: none

With 5,960 tablets, a server and the active coordinator were killed together. Tablets were out for 2.76 s, and the proxy gave up 12 requests. The cores were half idle.

The first standby took 0.58 s from its claim to being active. After 0.53 s the other said that it had stopped beating, and claimed the next term. The first then did the same to it.
So the coordinator that stayed became active 1.7 s after the first claim. What takes that time, and why no beat is seen meanwhile, was not traced. No fix was tried.
