# A server did not start after several power cuts in a recovery

- Row: none
- State: partly fixed
- Found by: an independent tester
- Cost: a load that finds such an image unfinished erases what it brought; unmeasured

Three servers of 192 MiB held one slot of 100 MiB, which was rewritten all the time, and the power failed again and again a few seconds into `gimbal recover`.
At the third cut one server refused to start, since its files did not fit in `--memory`. That happened in three of five runs. Nothing was seen to be lost.
Another tester then showed the same with no fault at all: a slot was rewritten while it moved, and after `gimbal shutdown` none of its new members started.

A filler logs every write to its partial copy, and saves an image of the copy once that is complete. A load kept the partial copy until the image had ended, and so held those writes twice.

The image is now merged into the partial copy, which has missed nothing but the pulled records. If the image never ends, those are erased again, so that the copy is no larger than it used to be.
Both tests of `ASlotThatWasWrittenWhileItFilled` in `src/disk/shard_disk_test.cc` fail without that. The second tester's script now passes. So did the first tester's, but it passed now and then before too,
so it is likely and not shown that this was its cause.

## What is left

After a failed or torn write, a copy on disk has missed entries, and may hold keys that have been deleted since. Its next image cannot be merged into it, and it must stay until that image has ended.
If the server crashes before the older image's files have gone, a load needs that slot twice. It then refuses to start and changes nothing.
`KnownIssueALargeSlotThatIsSavedAnewAfterAGapLoads`, beside the tests above, shows it and is expected to fail. A load could look ahead for the image's end and free the older copy first; that was not tried.
