# Answers about bases flooded a slow link

- Row: none
- State: partly fixed
- Found by: CI, where `test_a_limping_server_is_replaced[capped_link-60]` failed once
- Cost: a shard that starts over 256 copies at once hears of their bases later, by one round trip or sync for a slot that has been written and by up to 17 for the others, of 200 ms at most each

A read at a server behind a link of 7 Mbit/s was answered after 2.05 s, on a new connection. That was 15 s after the server had lost its tablets for limping.
It was idle, so it looked well and got its 24 seats back. In 48 runs of the test on a busy machine none failed, but the slowest answer took over 1 s in 43.

A capture at the router showed 450 kB of `SyncReply` in the first 0.3 s, where the link carries 260 kB. Its queue overflowed, TCP backed off, and a lost SYN costs a second.
The server had asked every member and donor about the base of each slot that it had begun to copy, all at once, and again after 50 ms. Each answer takes 24 bytes a slot. Bulk data has a window, and these had none.

## What we tried

| | result |
|---|---|
| One point for adjacent slots with the same base | No gain: a slot's base is its own last write. |
| One point for a range, at its highest version | Not built. After a merge that need not be a commit point of each slot, and 0.2.0 takes its copies to what it is asked about. |
| 256 slots at a time, the next at an answer or after 50 ms | The slowest answer took over 1 s in 6 of 8 runs. On the full link a round trip is longer than 50 ms, so the timer set the pace. |
| The same, after 200 ms | Over 1 s in 3 of 45 runs. The median was 0.52 s and the worst 1.30 s, against 1.3 and 1.79 s. But see below. |
| The same, with each batch twice the last, and every written slot in the next | Over 1 s in 3 of 19 runs on a crowded machine. The median was 0.61 s and the worst 1.47 s. In a twentieth run [the limp was not found](bug-a-limp-near-the-limit-is-found-late.md), which comes before any of this. |

An independent model tester of that fix found two regressions of the fixed batches, between servers that were 40 to 60 ms apart. 16,384 slots took 64 round trips, so sound disks raised an alarm.
And with two of the old disks full, a power cut early in a move to new backups lost 1.3 s of writes. With growing batches there was no alarm, and the cut lost 0.03 and 0.08 s, in two runs.
A second tester showed that batches of up to 8,192 slots flood that link again, in a move of 16,284 slots. **So they grow only to 1,024**, and the alarm counts from a slot's first question.

Only another server's answer counts, since a returning shard answers itself at once. With 256 slots or fewer nothing changes. The tests are `BasesTest.*`.

## What is left

With the batches as they now are, the test passed 70 runs of 70, ten at a time on an otherwise idle machine. But the slowest answer took over 1 s in 39 of them, with a median of 1.05 s and 1.47 s at worst.
That is far more often than with the earlier batches, which ran on a busy machine; we did not find out which of the two differences matters.

The installs and the writes that waited for them can still overflow that link for a moment: the router dropped 0 to 16 packets in nine runs, against 44 in one run before. A lost SYN then makes an answer take over 1 s.
In that move of 16,284 slots the link was still called broken in one run of four, and in all three with fixed batches of 256. So something else in the move's start floods it too; we did not trace what.
The flood also used to get the server removed again within a second, as if its link were broken. Now it stays while it catches up, which took 7 to 19 s, and [a filler is not judged](../one-failure-detector.md#when-a-server-limps). Requests take up to 0.7 s meanwhile.
