# A clean stop with many pending writes left a frame too long to load

- Row: L14
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: after a stop with over 256 MiB pending in one shard, a rollback to 3e19b13 takes the stop for a crash

With a server and the coordinator down, large writes stayed pending in hundreds of tablets. The others stopped cleanly, and at the next start called
their files corrupt. The acknowledged writes that shared the last block were lost with it.

All pending entries went into one item, and so into one frame, which the loader refuses above 256 MiB. Now the open block is flushed first, and an
item that would pass the limit is written in parts, one for each entry. The layout of the files is unchanged: the parts are closing items with an impossible count of
copies, which an earlier program passes over. The last item's count is marked too, so that such a program is never an heir without the entries. The loader also accepts
a longer frame if the file has all of it and its checksum is right, so the files that 3e19b13 wrote in this way now load.

`AnyAmountOfPendingEntriesIsSavedInFramesOfBoundedSize` and `OneThatAnEarlierProgramWroteTooLongIsSound` in `src/disk/stream_test.cc` show it, and were seen to fail without the fix.
The simulator uses parts above 256 bytes, so that its clean stops under load go through them.
