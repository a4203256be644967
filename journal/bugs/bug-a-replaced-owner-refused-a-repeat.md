# A replaced owner that was full answered `OOM` to the repeat of an applied write

- Row: none
- State: fixed
- Found by: the simulator, with the judge's new rule for refused repeats
- Cost: a full owner that cannot reach a backup holds writes and says `TRYAGAIN`, where it said `OOM` at once

The judge's new rule for refused repeats found it, in seed 87 of `swarm-memory` at 4975499. The new owner had applied a `DELV ... ONCE`. Its repeat went by an old
map to the old owner, which was cut off and full. That one had no record of the first attempt, and answered `OOM`, which means "not applied".

Such a refusal rests on the absence of a record, so it is a read. It now needs the promises of the other members, as every read does. The story
`a-replaced-owner-that-is-full-refuses-no-repeat` fails without this, and with the planted bug `refusal.needs_no_promise`.
