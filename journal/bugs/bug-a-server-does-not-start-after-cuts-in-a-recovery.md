# A server did not start after several power cuts in a recovery

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a load that finds such an image unfinished erases what it brought, and a load that does not fit at first reads the files twice more, also before it refuses; unmeasured

Three servers of 192 MiB held one slot of 100 MiB, which was rewritten all the time, and the power failed again and again a few seconds into `gimbal recover`.
At the third cut one server refused to start, since its files did not fit in `--memory`. That happened in three of five runs. Nothing was seen to be lost.
Another tester then showed the same with no fault at all: a slot was rewritten while it moved, and after `gimbal shutdown` none of its new members started.

A filler logs every write to its partial copy, and saves an image of the copy once that is complete. A load kept the partial copy until the image had ended, and so held those writes twice.

The image is now merged into the partial copy, which has missed nothing but the pulled records. If the image never ends, those are erased again, so that the copy is no larger than it used to be.
Both tests of `ASlotThatWasWrittenWhileItFilled` in `src/disk/shard_disk_test.cc` fail without that. The second tester's script now passes. So did the first tester's, but it passed now and then before too,
so it is likely and not shown that this was its cause. `tests/test_interrupted_recoveries.py` has the first tester's script as a test.

## After a gap

After a failed or torn write, a copy on disk has missed entries, and may hold keys that have been deleted since. Its next image cannot be merged into it, and it must stay until that image has ended.
If the server crashed before the older image's files had gone, a load needed that slot twice, and refused to start.

A load that does not fit now tries once more. One pass, which stores no records, finds the images that end. The next frees a copy when such an image of it begins, and passes over the other images.
If the two passes did not read the same, the server refuses as before. A load that fits at first is unchanged.
Both tests of `ALargeSlotThatIsSavedAnewAfterAGap`, beside the tests above, fail without that. They have one shard; a server whose other shards load meanwhile was not tried.
