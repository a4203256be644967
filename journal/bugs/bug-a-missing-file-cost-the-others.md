# With one file missing, a server deleted the others

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: such a folder is not shortened until its slots are repaired or recovered

The last good folder was started with a middle file missing. Within seconds the server had saved its copies again, as they were before the gap, and removed every older file. About 4,400 of 6,000 keys were gone.
A missing first file does the same, and leaves no gap to notice.

`MissingFiles` now keeps every file while the map names an earlier incarnation of the shard for slots that may be affected.

That was not enough. With the file back, the stale image came later in the stream and replaced the better copy, so a replay now passes over an image that is behind its copy.
But `accept-loss` may have gone on from the stale one. A replay that finds this is repeated, and takes that image.

Not sweeping such copies would have kept `accept-loss` from ever saving them. Setting the files aside would have left the operator to sort two histories by hand.

Tests: `AnImageOfAnEarlierStateCountsOnlyIfTheCopyWentOnFromIt`, and the stories `a-missing-file-can-be-brought`, `a-missing-first-file-can-be-brought` and `a-file-that-is-brought-too-late-undoes-nothing`.
