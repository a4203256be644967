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
Left to try: holding back only a machine whose seat has stalled writes. `tests/open/scripts/lossy_third_machine_stalls_all_writes.py` shows the bug.
