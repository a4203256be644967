# Very many misses

Both faults were found by reading `KeyPuller`, whose header said that its memory was bounded by the requests that wait. No workload
had shown them: all of ours ask for a few dozen keys at a time, and the benchmarks read keys that exist.

## One request, 60,000 keys

To make a batch, the puller took its whole queue, kept 256 keys and put the rest back. That is free while the queue is short. But one
`MGET` can miss 65,535 keys, and then 64 batches in a row each moved them all, and each kept a buffer of that size.
With real processes, **one `MGET` of 60,000 keys in a moving slot got the target declared down**, and the move was overtaken, in four
runs of four. Wanted keys also outlive their request, so clients that time out or hang up could lengthen the queue without end.

- The queue now holds one batch, and the rest wait in a backlog that making a batch does not look through. Short queues work as before.
  A deque for everything would be simpler, but allocates for every second or third miss; it was not measured.
- With 64 MiB of keys wanted, a request that misses gets `TRYAGAIN`. Holding it instead would need a wake-up when there is room, at
  which every such request would run again.

The unit test, 480,000 misses, took 36.6 s before and 0.4 s after, on a busy machine.

## Keys that do not exist

"Absent" was stored as a tombstone until the slot was complete, up to the whole memory budget. Reads alone could so take the room of the server's
writes, and of the fill whose end would free them. Now, with less than a quarter of the budget left for writes, a read of one key is only shown the tombstone,
as it may be shown a record ([the cost of a miss](the-cost-of-a-miss.md)).

**Not solved:** commands of several keys, and writes that write nothing, still store theirs, since their keys may come in different turns.

## Absent keys are cached, not stored

Reads of several absent keys still left a tombstone for each in the copy, since the keys of one request can arrive in different turns. Those went only when the fill ended, and the fill needed the room that they held. So a user who could
only read could stop a repair for good.

| option | |
|---|---|
| Refuse such reads when memory is short | Rejected: by then the tombstones have taken the room, and they stay. |
| Keep glimpses for longer | Rejected: their table and buffer grow by doubling, which stalls the shard, and are not charged to the budget. |
| **Two generations of a slot store, apart from the copies** | Kept. A slot store already grows and is freed in slices, and is charged to the budget. |

A generation is dropped after 1.5 to 3 s, or when the next one has reached a 32nd of the shard's share of the memory. One request with more absent keys than that may time out with `TRYAGAIN` until its slot has arrived.

`tests/open/scripts/many_misses_are_refused_in_a_move.py` shows the refusal with twelve reads of 60,000 keys between servers 10 ms apart. It did not show with four such reads at 4 ms, nor with twelve of 30,000 long keys on loopback.
