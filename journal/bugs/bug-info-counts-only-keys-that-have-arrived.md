# In a move, `INFO` counted only the keys that had arrived

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: `SizeReply` has two more fields

With no fault and no write, the `db0` lines of all primaries added up to `keys=97` for 2,000 keys, during a capped move that took ownership first.
`Shard::Facts()` added up the records of the slots that a shard owns, complete or not.

`INFO` must answer at once, and the new owner cannot count what it lacks. But it already asks a complete copy for the tablet's size, when its fill begins and then each second.
That answer now has the numbers of keys too, and `INFO` goes by them until the fill ends. `test_info_counts_the_keys_that_have_not_arrived` fails without the fix.

The count is a statistic, and in a fill it is that of the latest answer. It lacks the keys for the one round trip before the first answer, and while the holder runs format 3. If no member
is complete, as in a `--new-backups` move, the answer is a donor's, whose copy has not followed the writes since the handover. `DBSIZE` gives an exact count or an error.
