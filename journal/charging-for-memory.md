# Charging for memory

Nine servers of 1 GiB in three zones were 68% full, as our own sizing advised, and lost a zone. Three copies then need 102%. The repair filled the survivors to 89% and stopped, overwrites took the rest,
and from 60 s every write got `OOM`. That was at 30 times Kestrel's rate for each record. All figures here are from a shared machine.

## A repair that cannot end does not begin

The coordinator already told waiting fillers when a repair could not end, but by then they had taken 90%. That word is now in the map that proposes the repair, and the message is gone.
A zone's servers are not found dead in one round, so a reservation that was granted for the first crash is given up again. A server whose fills all fit within 90% still makes them, since it will not be the first to refuse a write.
The estimate now counts each process's overhead, which is up to a twelfth of a small budget.

In the same run nothing was copied, the survivors were 88.1% full after 55 s, and none of 9 million writes failed. That is this change's gain alone, since no server came near its limit.
With `./dev bench zone-loss` none of 7.7 million failed in 60 s, and the first `OOM` came after about 69 s, which stands for 34 minutes.
The cost: all the older data stays at two copies, where half of it got a third before.

## A write is charged for what it adds

An overwrite was charged its whole record. Now the owner subtracts the record that it replaces, if every member has that or has reserved room for it; each `Ack` says from which version on that holds.
The owner looks the old record up only when the write exceeds its allowance, so a roomy server does no more work.

A free overwrite still takes memory for a moment: on the heap until it commits, and as garbage if its size differs. We first meant to bound only the former. But the cleaner's work in a turn is capped, so values that shrink
by a byte could outrun it. One bound now covers both: a tablet may have an eighth of the unused budget uncommitted, and at most 256 KiB. A larger write is charged in full.
On full servers of 128 MiB, all of 50,000 pipelined overwrites of equal size were taken. Values one byte shorter took them to 99.98% of the budget, and 135 of 200,000 got `OOM`.
A named write adds its outcome, so on a full server Gimbal's client and proxy still get `OOM`.

## A granted copy can use all its room

Grants and pulls both stopped at 255/256, but the first ignores garbage and the second does not. A special case let a fill go half as far again, which was not enough: its story failed in 3 seeds of 20.
Grants now stop at 127/128, and the cleaner leaves at most 1/512 while a copy is coming. The special case is gone.

## Donors and fillers that wait for each other

One seed in about 800 of `swarm-collections-memory` never settled. `swarm-crowded-moves` does only what those seeds did, and failed in 6 of 150. The changes were added in this order.
From the second row on the judge was made stricter for the trial, and allowed nothing for what donors hold.

| change | seeds that failed |
|---|---|
| a move with under two complete members reserves at once, by the map's estimate, and may take the room to serve | 3 of 150 |
| the same, with the stricter judge | 6 of 150 |
| new keys no longer count as a part of the donor's copy that has arrived | 4 of 300 |
| the level to which repairs may fill servers counts what donors hold; room is made for such moves too; and a tablet that is stuck is split in place | 0 of 300 |

The three parts of the last row were not tried apart. In the seeds that it mended, fillers lacked as little as 3% of a tablet of which three donors each kept a whole copy.
At first we also split tablets whose donors held nothing, which only delayed a cluster that was 98% full past its bound, in seed 799 of `swarm-memory`.
One seed in 900 of the other swarms passed pieces to and fro between two nearly full servers each second. After a tablet's second epoch without settling, the coordinator now waits 1.75 s.
With everything in place, seed 146 of the first 300 of `swarm-crowded-moves` still did not settle. It was not traced, so the known issue stays.

## Not built

- **One limit that the coordinator puts in the map for each copy.** It would move the same cases to the coordinator, whose figures are older than the server's, and add a change of the map to each.
- **Releasing one donor for each complete member.** It needs each donor's spans in the map. Splitting frees most of the same memory by a path that exists.
- **Charging tombstones.** A full filler would keep its budget, but a deletion could be refused, and we promise that it never is.
