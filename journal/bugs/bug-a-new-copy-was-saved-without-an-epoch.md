# A new copy could be loaded with a commit point and no epoch

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: none

A copy's start and its epoch are two items on disk. A power cut between them left an empty copy whose commit point was from a later epoch than its own,
which no copy in memory ever has. No client is known to have seen harm. A new copy now begins in the epoch of its commit point.

`AStreamThatEndsJustAfterACopyStartedGivesItAnEpoch` in `src/disk/stream_test.cc` shows it, and was seen to fail without the fix.
