# `FLUSHALL` through the proxy takes minutes beside busy writers of one slot

- Row: none
- State: open
- Found by: an independent model tester of the proxy
- Cost: none, since nothing was changed

Through the proxy, one connection pipelines `INCR`s of 200 keys of a slot, and another sends `ZADD`s of 1,000 members to a sorted set there. With all processes on three cores, the tester saw a flush of those 201 keys take 25 s,
and 167 s with two counting connections. If the writers stop first it takes 0.4 s. 0.2.0 is slow too. Each part keeps its timeout and the flush does end, but a caller that hangs up stops it half done.

The cause, as the tester found it: a step of `SlotFlush` in `src/command/data/slots.cc` passes 128 entries of the index. Those include pages, and the `ONCE` outcome that each write through the proxy leaves.
The steps are serial, each waits behind the `ZADD`s, and the index grows meanwhile.

**No fix was tried.** One to try is to bound a step by the keys that it deletes and by time, not by the entries that it passes.

`tests/open/scripts/flushall_crawls_beside_writers_of_one_slot.py` shows it.
