# A way to settle

**This design is not in the release.** It is the commit "Keep three members that can finish through a crowded move", which the next one takes out, because [two seeds of the campaign fail](#two-seeds-of-the-campaign-fail) with it.
The stories and the judge that this entry names are in that commit.

**Problem.** If clients filled a cluster amid a move, [old and new servers could wait for each other's memory](bugs/bug-donors-hold-what-their-fills-need.md) for good.
The swarms hid most of that, because their judge deleted data to make up for what donors held. Without that allowance, 12 of 1,500 seeds of `swarm-crowded-moves` never settled.

The judge now prints who holds what, and the seeds that we read showed one course. A cancel or a second move unseated fillers that had their room, for others that were then refused theirs.
The coordinator passed the copy from one full server to the next, and each kept an unfinished part as a donor. Fillers that kept their seats lost their reservations too, since those ended with the epoch.

**Decision.** No order takes from a tablet its way to settle: three members that are complete, or have been granted their room.

- A granted reservation outlasts its epoch.
- Where a server is over half full, an order that would leave fewer than two complete members keeps the three surest in the log, until the final ones are complete. If one of those is refused, the surest three keep the tablet.
- A fill that is granted the least that it may lack reserves the most at once, not a second later. It takes the largest size that a donor tells, since donors that left earlier have less.

| option | |
|---|---|
| Refuse a cancel for which the old servers have no room | Not built. The coordinator's figures are late: in one seed it admitted a second move to a server that was full already. |
| An unseated filler keeps its reservation as a donor | Not built. When it comes back it starts an empty copy, so it needs its unfinished part twice. |
| Drop the old members once the new ones are granted their room | Not built. It costs an epoch more, and the grant of a member that comes back counts on an old copy which may be of no use. |
| Keep them in every cluster | Not chosen. A roomy cluster would send each write to six members for nothing. |
| **Keep them until the new ones are complete, where a server is crowded** | Chosen. `--copy-first --new-backups` seats the same six, so the log's rules and the formats are unchanged. |

**Result.** One of the same 1,500 seeds still fails. The first two rules and the largest size took 10 failures in the first 900 to one; they were not tried apart on the swarm, and each of the two has a story that fails without it.
Reserving the most at once mended no seed by itself. A cancelled `--new-backups` move of [a slot that does not fit twice](bugs/bug-a-large-slot-does-not-come-back-from-new-backups.md) now goes back at once.

**Cost.** In such a move the old servers go on taking the range's writes as backups, and hold them, until it ends. We did not measure that.

## What is left

- **A reservation that comes too late.** In the seed that fails, 500177, every server was under half full and the data was newer than the coordinator's sizes. Clients filled the new members before those heard the true size.
  `known/a-late-reservation-finds-its-room` shows it. A filler could refuse writes until then, but a server that is not full must not say `OOM`.
- **A fault** still replaces a filler that had its room with whoever is left. No seed of 2,100 of the four swarms with faults and little memory failed to settle.
- **Tombstones** are untouched. A fill cannot reserve room for deletions that have yet to come, and a deletion is never refused.
  In `swarm-collections-memory` 500001 a server that had come back ended 0.5% over its budget, as one did in 500390 before this change. Neither was traced.

## Two seeds of the campaign fail

The other 24,006 runs passed, as did 3,000 fresh ones, and every planted bug was caught. Both causes are in code that the release has too. The change only led two seeds to them.

- **`swarm-proxies-compound` 90** has no lack of memory. A member that was back swept its changes in pulls of hundreds of tiny chunks, on a network that reorders them. The first gap ends a pull, so most brought next to nothing.
  "Ask for less at a time after a gap in a pull's chunks" mends it: switched on only from the stuck epoch, it settled the tablet in 2 s. Ignoring repeated chunks, our first guess, did not.
- **`swarm-collections-memory` 297** is the judge's. Two servers were lost for good, and the clients' own data took 1.03 of the memory, so the judge waited for room until the run's limit.
  With "Bring lost servers back when a swarm has no ballast left to delete" the same course passes. A second reader found that as strict.

With both, the stories pass, but every seed takes another course. Of 3,280 runs of the campaign, `swarm-sigterm-memory` 431 then failed: a tablet took no `SET` within the bound.
It was not traced, and [two fresh seeds](bugs/bug-donors-hold-what-their-fills-need.md) fail with that message without the change. The rest of the campaign was not run, so both commits were taken out too.

## What to do next

1. Cherry-pick 23e3fad9, 56ab5f1a and 9a427eb7. Keep the lines that the first removes from `CHANGELOG.md`.
2. Trace seed 431, and mend its cause.
3. Give the smaller pulls a story, and the judge's wait for room a bound.
4. Run the whole campaign. The two stories of a large slot that comes back from new backups no longer make old members catch up, so that path needs another.
