# A lossy machine was seated as a log member again and again

- Row: none
- State: partly fixed
- Found by: an independent model tester
- Cost: after a second cut within a minute, a mended machine stays cut off for 10 to 80 s. Writes are on two machines meanwhile, and the status says so. A new coordinator may count afresh

One of three machines lost 30% of its packets. Whenever its links seemed whole for a moment it was seated in every tablet, and all writes stalled until they were found broken again. Log members had brought this in.

Waiting 10 s after every cut, as parting does, would put writes on two machines after each clean mend. So a first cut still ends at once. Only a relapse keeps the link cut for a time, which doubles (`watch/cut_links`).
The seat, the choice of servers and the status all read that one verdict.

The tester's script watches 20 s. The figures after the fix, and 0.2.0's at 15%, are single runs on a busy machine; two more runs at 15% gave no verdict.

| loss | before | after | 0.2.0 |
|---|---|---|---|
| 30% | 31 epochs, stalled for 14.1 s | 2, 1.3 s | 1, 0 s |
| 15% | 18, 16.7 s | 9, 8.9 s | 11, 9.2 s |

So at 15% writes still stall often, as in 0.2.0. We did not trace that. A limping member keeps its seat where copies would otherwise share a machine, which may explain it.

`Machines.OneWhoseLinksKeepBreakingIsTriedEverMoreRarely` failed before, with 121 epochs for 60 cuts.
