# Near the memory limit a tablet admits about one write per round trip

- Row: none
- State: fixed
- Found by: the check from outside
- Cost: none

In the scenarios `brim` and `fills-up`, on crowded cores, the p90 of `SET` at a nearly full owner was 0.74 to 0.96 s while that of `GET` stayed near 0.1 s.
The probe saw outages of 2.05 and 2.38 s, and the proxy gave up 23 requests. No data was lost and no answer was wrong.

An owner holds a write until every member has set its memory aside. The claim was for that write and four allowances, whatever else waited (`tablet/log/admission.cc`).
With tens of kB left, those allowances are less than one write. So each round trip to the slowest member admits about one write, and the rest queue until they get `TRYAGAIN`.

`tests/known/test_memory.py::test_writes_do_not_queue_for_the_last_of_the_memory` shows it with 200 writers that overwrite values of 4 kB, and a backup that is stopped for 40 ms at a time.
In three runs the median write took 0.53 to 0.72 s, and reads took at most 4 ms.

## What was tried

Each attempt let a claim grow with the writes that wait for it, until it is sent, and up to half of the least room. None was kept.
To see what they do to other tablets, we also spread the script's writers over 4 and over 200 hash tags, with about 40 kB more room in each step of 4 s.
These are few runs on a crowded machine, and the room at the first step differs from run to run.

| A claim grows by | The script | `OOM` in four steps, 4 tags | The same, 200 tags |
|---|---|---|---|
| nothing, as now | fails | 0 and 0 | 5 and 274 |
| all of each write | passed once; medians of 0.03 to 0.05 s | 279 | 425 |
| a quarter | passed once; medians of 0.05 to 0.17 s | 123 | 694 |
| an eighth | passed four times of four; medians of 0.03 to 0.28 s | 0 and 19 | 110 and 340 |

Larger claims make owners refuse overwrites that are served today. An owner says `OOM` when a write exceeds a member's unreserved room, and cannot tell room that is gone from room that other claims hold for a round trip.
Several owners may also each claim half of the same room, since they learn of one another's claims late.

An eighth came closest, but with stops of 80 ms the script still got 224 `TRYAGAIN` in 4 s.
With it, the story `an-owner-that-makes-room-hands-over-to-a-backup` also failed at seeds 3, 6 and 9 of the first 12, with "no owner had to make room". Without it, only seed 9 fails so.
Seed 9 was a fault of the story, which watched only some of the copies that the server could give away. It now watches them all. The eighth was not tried again with it.

A sound fix probably needs members to report the room that claims hold apart from the room that is gone, so that a write waits for the former, and a rule by which owners that each hold a part of a claim give way. That was not tried.

Large collections made it worse: in seed 420 of `swarm-collections-memory` a `SET` of one byte waited behind writes of 6 kB until the bound had passed.
A claim is now made at the end of the turn, so smaller writes can first use the rest of the last one.
That alone mended seed 420, and seeds 465 and 715 then failed in the same way. A guess that waiting writes were woken in the order of their slots was wrong: they go oldest first, and the queue was simply long.
So a claim now also covers the writes that wait, up to a sixth of the least room. None of 2,500 seeds then missed the bound. The table above was not measured again, nor was the known issue's own test.
Seeds 1094, 1387 and 1972 failed otherwise, with a tablet that did not settle; before the sixth, one seed of 2,000 had a membership that flapped. Neither was traced.

Seed 340 later missed the bound in the same way. Its queue took several turns to run, so each next claim was out before the `SET` was reached, and 2 to 6 kB of the last one went unused.
Once sixteen claims have followed one another, small writes may now use up to an allowance of that rest while the next is awaited. Doing so from the first claim was not tried.
Seed 342 was a fault of the check: second copies had taken a server to 83%, and clients' collections took the rest. It now accepts `OOM` from a server that had room when the wait began, if no copy has taken or reserved any since.

## The fix

An overwrite is now [charged for what it adds](../charging-for-memory.md), and so needs no claim. Writes that add data still do, but there is room for only a few dozen of those, and the rest get `OOM`.
