# A scan passed over slots that its node had lost since it began

- Row: W7
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

**An address now [covers the slots that it has lost](../sweeps-cover-lost-slots.md)**, and cursors have no tag. See the story `a-scan-finds-a-slot-that-leaves-ahead-of-it`. The rest of this entry is about the earlier design, whose tests went with it.

After a server stood still for 1 s, a scan of every primary listed 16,509 of 20,000 keys and ended without an error. The server had
lost its tablets meanwhile, and its scan passed over whatever it did not own at that moment.

A node's cursor now carries a tag. For each tag the node remembers the last slot that it has lost since it gave the tag out. If the
cursor has not passed that slot, the scan fails with an error that says to scan every primary again. Losing a slot that the scan has already
listed fails nothing. The error is `ERR`, because clients repeat a `TRYAGAIN` at the same node.

The tag has 7 bits, since some clients keep a cursor in a double. It changes only when a scan follows a loss, so it is reused only if
that happens 127 times between two pages of one scan. A restarted server refuses all tags but those that it has given out itself, and
it starts at one that depends on its id. A cursor without a tag, from a server of format 3 or made by hand, is taken as before.

The story `a-scan-fails-if-a-slot-ahead-of-it-leaves` fails without the fix. The simulator's scanner now demands every key that its
node owned at the start, where it demanded only those owned throughout, and it accepts the new errors.
