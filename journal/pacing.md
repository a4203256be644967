# Pacing

*Superseded by [one flow controller](one-flow-controller.md).*

**Problem.** A bulk stream that fills a link or a core queues requests behind it, and the safe rate changes from minute to minute
([the founding choices](founding-choices.md)). The first filler kept four pulls of 128 KB in flight, whatever the link. On a
20 Mbit/s link in the fault tests a request then took 1.2 s.

**The signal.** The filler sends a probe every millisecond on the *urgent* connection to a donor. It crosses the same links and waits
in the same two event loops as a priority pull or a write, so one number covers the network and both ends' queues. The pacer turns
that into a window of bytes in flight, between 4 KB and 4 MB (`src/tablet/fill/pacer.cc`).

**What is normal** is measured. LEDBAT takes the least delay ever seen, but our round trips are mostly scheduling noise (1.2 ms
median and 4.5 ms p99 between cloud machines), so the minimum says little. Instead the stream stops for eight probes once a second,
which costs about 1% of it. All shards stop at the same wall-clock moment, so none takes another's queue for the normal state.
That is also how a server's shards share one budget: they see the same queue, and each backs off from it.

## What went wrong

| commit | rule | result |
|---|---|---|
| 5bff363 | Hold the 75th percentile at the quiet one plus a fifth. Quiet probes back to back. | The window sat at its floor: 5 MB/s on a busy machine. On a quiet one, four moves of 1 GB did not end in two minutes. |
| 5c4826b | Quiet probes spaced like the others; delay that a trickle does not cure counts as normal. | Better, but on noisy cloud machines the window still wandered between 4 and 60 KB: 35 MB/s. |
| 836adbc, d571a03 | Hold the *median* at the quiet 75th percentile plus a tenth; cut hard only after two very late probes running. | The window stays open on loopback, and the unit test's link still keeps its queue under half a round trip. |

The first rule had a bias that we did not see on paper. Probes sent back to back find the donor awake, and probes a millisecond
apart have to wake it, so the stream was blamed for the cost of waking up. The second still compared like with like too exactly: a
percentile estimated from eight samples is too low half of the time, and a controller that believes it shrinks until the next stop.
The target needs a margin that is as wide as the noise.

Those first runs had a second cause, which the pacer hid. An unsigned underflow (fixed in 83d6867) put every slot of a tablet
into one pull, so that only one pull a tablet was ever in flight. It was in the baseline too. Printing the window showed it at once;
a quarter of an hour of benchmark runs that only timed out had shown nothing.

## Shards that taught each other

With a target's link capped to 14 MB/s in mid-move, between machines, p99 crept from 16 ms to 37 in twenty seconds, against 8.6 before. A queue that grows slowly
means a target that grows. One move each:

| rule | p99 in the move | took | the two shards' targets |
|---|---|---|---|
| as it was (dadd576) | 31.0 ms | 37 s | |
| the quiet 75th percentile is held near the 25th, in case a few quiet probes meet another shard's pulls | 17.8 ms | 55 s | 3 to 10 ms, **but 2 ms once one shard had finished** |
| a trickle's delay counts as normal only until the first 32 samples are in | 8.0 ms | 78 s | 1.4 to 2.8 ms |

The first guess was wrong, and the metrics of its run showed what was right. On a slow link a window of 16 KB is no trickle. A shard at that size took every probe as normal while
the other kept a queue, grew on the strength of it, and squeezed the other into doing the same. The stops on the wall clock had been made to prevent just this, and the rule of 5c4826b went round them.
The unit test now has two shards on one link: a queue of 17 ms with the old rule, and under 0.5 ms with the new.
On loopback, in turns, moves ran at 454 and 426 MB/s with the old and at 387 and 448 with the new, at the same p99.

We also tried counting a late probe once for each target's length that it took, so that a stall weighs what it costs. Auctions between machines had 2.2x with that and 2.0x without.

**Hot slots first.** Every 10 ms the sixteen slots that have caused the most priority pulls go to the front. Hot keys need no rule:
they are asked for first, and so arrive first. We did not send a hot set along with the ownership, as Shadowfax does: it does nothing
for uniform keys, which are the hard case. Neither has been measured by itself.
