# A catch-up that would fit stops at one complete copy

- Row: 40
- State: open
- Found by: an independent model tester of the fixes
- Cost: none yet

With disks, a member came back to a slot of 70% of its memory, of which a third had been overwritten, and the owner crashed just then. The member stopped at 236 of 256 MiB, and the tablet stayed at one complete copy until the owner was back.

[The fix for a crash in a catch-up](bug-a-crash-in-a-catch-up-stops-all-writes.md) caused it: `WouldFillTheServer()` stops the changes at a sixteenth of room until two members have saved, even if the rest would fit. Before it this catch-up ended, while one that needed over 99% filled the server and stopped its writes. So that fix was kept.

`tests/open/scripts/catch_up_that_fits_stops_at_one_complete_copy.py` shows it.

## An attempt that was not kept

Where the changes would stop, the filler went on with the sweep without storing it, and added up the records that it lacked. If those left a 128th of the budget free, it went back and stored them. That needs no new message. The script, once for each number of overwritten keys:

| keys of 4 KB | changes | with the attempt |
|---|---|---|
| 15,500 and 16,500 | under 64 MiB | Two complete copies, and 177 of 256 MiB used. That confirms the cause. |
| 17,500 and 18,300 | fit, but over 64 MiB | Still one complete copy, and **writes got `OOM`** after 2 to 4 MB. At 17,500 the program without it took all 14 MB. |
| 20,000 | do not fit | One complete copy, as without it. It counted the changes 34 times in 15 s. |

So it is not enough that the changes fit. While a second disk is awaited, a catch-up can end only by a fold into the old copy, and `FoldIntoOlder()` takes at most 64 MiB into a loaded copy, or 16 MiB into another.
Changes are stopped only once they are over an eighth of the budget. By reading, the stop therefore costs a copy only on a server of under 512 MiB. On a larger one such a catch-up waits for the second disk with or without the stop.

A fix would have to check the fold's limit too, remember a count that came out too large, and give the room back if clients' writes take the copy past either limit meanwhile. Without the last it can stop all writes, which is worse than this bug. That was not built.
Having the donor tell how many changes are left would need the same, and a search of its log.
