# An accepted loss keeps half of a transaction

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

All three donors of an ownership-first move died, and the loss was accepted. Of five pairs of keys, each written by one `MSET` or transaction, one key was left
and the other was gone. `sim.known.an-accepted-loss-keeps-a-transaction-whole` shows the same. The new members have the writes since they joined and the keys that they
have pulled so far, and they keep those.

[A recovery from the disks](bug-a-recovery-joined-copies-across-a-gap.md) could go back to the last whole state. Here there is none: the missing
key is on no server, and a record does not say which others were written with it, so the broken transactions cannot be picked out either.
The only state that is surely whole is the empty slot. That would throw away every write that was acknowledged since the move began, which three live members
hold, and `three-donors-are-given-up` requires that those are kept. So atomicity can be had here only by losing more data, and that was not done.

If the donors come back with disks that lack their last writes before the move, while a new member has kept running, there is an older whole state. The decider
still keeps what it has served, and puts that state under it, for `gimbal recover` too. To go back instead, every member would have to drop a copy that is serving,
and with it the acknowledged writes of the whole move. That was not tried.
