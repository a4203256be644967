# A lossy machine was seated as a log member again and again

- Row: none
- State: open
- Found by: an independent model tester
- Cost: none

One of three machines lost 30% of its packets. Whenever its links seemed whole for a moment it was seated in every tablet, and all writes stalled until they were found broken again. Log members had brought this in.

Waiting 10 s after every cut, as parting does, would put writes on two machines after each clean mend. So we tried keeping only a link that relapses cut, for 10 to 80 s (83aefc9f).

The tester's script watches 20 s. The figures after the fix, and 0.2.0's at 15%, are single runs on a shared machine; two more runs at 15% gave no verdict.

| loss | before | after | 0.2.0 |
|---|---|---|---|
| 30% | 31 epochs, stalled for 14.1 s | 2, 1.3 s | 1, 0 s |
| 15% | 18, 16.7 s | 9, 8.9 s | 11, 9.2 s |

So at 15% writes still stall often, as in 0.2.0. We did not trace that. A limping member keeps its seat where copies would otherwise share a machine, which may explain it.

**We undid that.** An independent model tester of the fix mended four short cuts, and 6 s later all tablets still acknowledged writes on two machines, whose crash lost 200 of 200. A stall is the lesser harm.

**The second attempt** (a4f8ed81) went by measured loss, and not by a timer. Two machines counted as cut apart if their links lost over 5% more than three times the best pair's in four of seven half-seconds, and one of them has lately had a broken link.
That ended after two half-seconds without such loss. Meanwhile no log member was seated across them and no member was recalled, and a repair took such a link only if it had no other.

| the third machine | of 20 s, from 8 s after the fault, writes stalled for | writes were on three machines again after |
|---|---|---|
| loses 30% | 0, 0 s | 1.5 s |
| loses 15% | 0.9, 1.1, 5.3 s | 1.2 to 1.5 s |
| loses 10% | 13.3 s | 1.1 s |
| loses 30% to one other machine only | 0 s | they never left |
| is cut off four times for 1 s | | 0.2 s |

No round of writes took a second. A member kept its seat until one of its own links broke, which is why 10% still stalled often.
The first version asked for a break between the very two machines. At 15% one pair then went unmarked, and the balancer gave the machine a seat through it.

**We undid that too.** An independent model tester of the fix gave the third machine 8% loss. Writes went to two machines, whose crash lost 229 to 315 of 500 in three runs; the program before lost none.
Any rule that keeps a lossy third machine out trades stalls for writes on two machines. A limit of about 20% would spare mild loss, and is left to try. `tests/open/scripts/lossy_third_machine_stalls_all_writes.py` shows the bug.
