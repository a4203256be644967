# `accept-loss` dropped a slot's older keys while a live server was catching it up

- Row: none
- State: fixed
- Found by: reading the code
- Cost: the decider of a loss asks again, without a pause, until that server has moved its records

A member that returns to a large slot may [move its old records into its new copy](bug-catching-up-a-large-slot-fills-the-server.md). Until the last has moved, the new copy counts as
incomplete and the old one is gone, so the server refuses pulls of older keys. If the other copies were lost in that time and the loss was accepted, the decider took the refusal as final.
It skipped to an empty slot, and every member copied that, though the server had all the keys and would have given them a moment later.

Such a refusal now offers the very version that was asked for. The decider then skips nothing, and asks again. No message has changed.

`story/a-loss-skips-nothing-that-is-being-caught-up` starves the server, so that the records take seconds to move. Without the fix (`loss.skips_what_is_being_absorbed`) it lost the keys in 9 of 9 seeds.
