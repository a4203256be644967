# Legal requests made a sound link look broken

- Row: P9
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: none

Costly reads at a backup, together with large writes, got tablets re-formed for a broken link. The shard read 64 KiB of a link in a turn,
and a turn can hold a costly request, so pings waited behind entries in its own socket. A turn [now reads up to 1
MiB](bug-pings-starved-the-failover-of-many-tablets.md) of an urgent link. `OneTurnReadsMoreThanOneBufferOfAnUrgentLink` fails without that.

The other half is open. When clients write values of 1 MB far faster than links of 50 Mbit/s can carry them, a ping waits behind what TCP
has in flight, and the link is called broken. The remedy would be to [pace entries](long-messages.md#limits) by the delay that they cause,
and it has not been tried. `tests/known/scripts/large_writes_break_links.py` shows it.

In one run of that script on a crowded machine, tablets were re-formed 169 times, and writes failed until 35 s after the load had ended.
