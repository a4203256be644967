# An accepted loss keeps half of a transaction

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: writes above a gap go to a salvage file, and are not served until an operator restores them

All three donors of an ownership-first move died, and the loss was accepted. Of five pairs of keys, each written by one `MSET` or transaction, one key was left
and the other was gone. `sim.known.an-accepted-loss-keeps-a-transaction-whole` shows the same. The new members have the writes since they joined and the keys that they
have pulled so far, and they keep those.

## Why no choice of what to keep can mend it

Take two histories. In one, `MSET a 1 b 1` comes before the move; in the other, `SET a 1`. In both, `INCR a` is acknowledged during the move, and then the donors die.
The new members hold the same bytes in both, so they must choose alike. In the first, `b` is on no server, so the only whole state has no `a`. In the second, to drop `a` loses
an acknowledged write that three running servers hold, for no reason. `three-donors-are-given-up` requires that such writes are kept.

To record which keys were written together would tell these two apart, but in the first the choice would still be between a broken transaction and the loss of an acknowledged write.
A repair always has a member with a part. So has a move that copies first, if its old members fail and the repair goes to those that were filling: the check from outside saw a pair torn that way, in a slot that was named.

The same holds for `gimbal recover`, if the donors come back with disks that lack their last writes before the move, while a new member has kept running.
[Going back to the older whole state](bug-a-recovery-joined-copies-across-a-gap.md) is done only for copies that a crash ended in their first 1.6 s. A member that kept running has served
its writes, and has had them on its disk, for at least as long as the donors took to restart.

## What was done instead

Such a slot is no longer passed off as whole. `gimbal accept-loss` names the lost slots that were being copied. The decider then reports each slot in which it has kept
anything above a missing write; `gimbal recover` names those, `gimbal status` shows them for ten minutes, and the coordinator logs them.
With disks, the name [outlasts a power cut](bug-a-recovery-joined-copies-across-a-gap.md#names-that-were-lost). Without them, it lasts while any member of the recovery that has copied the slot does.
`three-donors-are-given-up` and `a-gap-under-running-members-is-named` test the two cases.

**Since [a recovery became one decision](../a-recovery-is-one-decision.md),** the slot goes back to a state that it had, and the later writes are salvaged. The story `an-accepted-loss-keeps-a-transaction-whole` now passes.
