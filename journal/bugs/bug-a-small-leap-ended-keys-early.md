# A leap of 4 s ended keys early

- Row: J8
- State: partly fixed
- Found by: the journal, and then an independent model tester
- Cost: after a thread has stalled for 0.2 s, requests that need the time wait for one or two round trips to its peers

Both clocks of one machine leapt 4 s, and up to 512 of 2,000 keys with 3.9 s to live were deleted. The peers' readings are carried forward on the monotonic clock, for 5 s.

A leap looks like a stall of the thread. So a shard now has no time once 0.2 s have passed since its last vote, and forgets all that it asked before such a gap.

The story `a-small-leap-ends-no-key` shows it.

A leap of 150 ms still ended keys with 140 ms to live. But a stall moves the processor's counter too, so [the watch for standstills](../a-clock-that-stood-still.md) now also raises its alarm
when the clock has gained 20 ms on the counter in one step. `ALeapThatTheCounterLacksIsSeen` fails without that. It adds a comparison to each check, which was not measured.

## What is left

Where the kernel's clock is that counter, the two leap together, and a leap of under 0.2 s can end keys early by as much, until the peers next answer. `known/a-leap-of-the-counter-ends-no-key` is expected to fail.
The machine cannot tell it from a stall, after which those keys must be gone, so only a peer can settle it. With a much smaller limit, a busy thread would keep losing the time.
Untried: log an expiry only once peers have shown a time after its deadline. That would add a round trip to each read of a key that has just expired.
