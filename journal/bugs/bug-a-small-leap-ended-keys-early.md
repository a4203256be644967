# A leap of 4 s ended keys early

- Row: none
- State: partly fixed
- Found by: the journal, and then an independent model tester
- Cost: after a thread has stalled for 0.2 s, requests that need the time wait for one or two round trips to its peers

Both clocks of one machine leapt 4 s, and up to 512 of 2,000 keys with 3.9 s to live were deleted. The peers' readings are carried forward on the monotonic clock, for 5 s.

A leap looks like a stall of the thread. So a shard now has no time once 0.2 s have passed since its last vote, and forgets all that it asked before such a gap.

The story `a-small-leap-ends-no-key` shows it.

## What is left

A leap of under 0.2 s can end keys early by as much, until the peers next answer, which takes 50 ms. To rule out every leap, each expiry would need a round trip.
With a much smaller limit, a busy thread would keep losing the time.
