# What the simulator found

The first 300 seeds passed, which proves nothing until the checks are seen to fail. So the planted bugs came next, and
then more seeds. Bugs 7 and 11 below can lose data. The others stop a move or a tablet, or crash a coordinator.
Seeds are those of the time; each bug is kept as a story in `sim/stories`.

## Bugs

1. **A capped move could take hours.** Three of the first 1,500 seeds (505, 935, 1092) never settled. `--max-rate` was
   divided among a move's pieces once, by sizes that can be a second old, so a piece whose data was new got almost
   nothing. Worse, a pull was paid for in advance, in time at that rate, and a pull that was lost was never refunded.
   The coordinator now divides the cap again as pieces finish, and the filler keeps its allowance in bytes.
   With only the first half, the story `a-capped-move-uses-its-whole-cap` still failed.
2. **The same, once the move was overtaken.** Seed 589. A fault in one piece ends the move's record, but the other
   pieces go on, and nobody looked at their shares any more. Story: `an-overtaken-capped-move-still-ends`.
3. **A capped move never ended if writes to one slot outran the cap.** A sweep runs to the end of the donor's log, and a
   donor that is still a member keeps appending. It was sending those writes too, although the filler has them from the
   log. This was noticed while reading the trace of a slow seed, and confirmed by `a-capped-move-outruns-its-writers`
   (4 of 4 seeds). A sweep now leaves out everything newer than the filler's `since`. The price is a weaker invariant: a
   copy can hold an outdated record, or none, for a key whose newer write has committed and is still pending there.
   Reads already wait for that entry.
4. **A target that could be heard by the old members, but could not hear them, stopped the tablet beyond the 2 s bound.**
   Seed 8823, the only failure in a campaign that was stopped after about 30 core-minutes. With `--new-backups` the
   target shares no epoch with the old members. Its seals arrived and their answers did not. The coordinator looked
   for broken links only among the new members, so only its 3 s timeout for a stalled proposal was left. It now gives
   the tablet to a member that reaches them. Story: `a-target-that-hears-no-old-member-is-replaced`.
5. **An owner that reached no donor could not answer reads, and nobody knew.** The same seed, once 4 was fixed. Donors
   were not pinged after the handover, so no broken link was reported. An owner with no complete member now pings them.
   Story: `an-owner-that-reaches-no-donor-is-replaced`.
6. **A clean restart during `--copy-first` left a tablet with four to six members for good, and a drain then crashed the
   coordinator.** Nine of the first 300 seeds with disks. Taking the restarted server back ended the move, but kept the
   members that were copying; nothing ever removed them, and the drain's planner indexed past the end of its list. They
   now become donors, as in a repair. Story: `a-restart-leaves-no-fourth-member`.
7. **A bulk pull that arrived twice could put records in the wrong slot, and mark a slot complete without them.** Seed
   54103, after 54,000 had passed. The donor swept twice under one id, and a write in between made the two sweeps cut
   their chunks differently. Chunks were matched to slots by counting, so the filler took chunk 0 of one and chunk 1 of
   the other. No client saw it in that run: only the comparison of the copies did, one move later. Each part of a chunk
   now names its slot and the cursor that it starts from. Story: `two-sweeps-of-one-pull-are-not-mixed`.
8. **A shard asked the same deaf peer for the map, for ever.** Seed 45445. A shard that no coordinator reaches learns
   from pings that it is behind, waits 200 ms, and asks the sender of the next ping. Pings come every 50 ms, so that was
   always the same peer, and here it was one that could send but not hear. The shard never learnt that it was to own a
   tablet. A peer that has not answered now goes last. Story: `the-map-is-asked-of-another-peer`, which failed on 7 of
   40 seeds before and on none after.
9. **Five waits in a row came to more than 2 s.** Seed 96852: a member that hears nobody, and an active coordinator that
   no server hears. Nothing was stuck. Blaming the links took 410 ms, counting the servers as deaf about 470, the
   standby's takeover 500, finding the old member silent 240, and its promises 420. The takeover was the one wait with
   no reason to be that long: its 500 ms guard against a busy coordinator, and one that reaches under half of the
   servers is not merely busy. That case now takes 250 ms. Story: `a-deaf-owner-and-an-unheard-coordinator`, which
   failed on 8 of 40 seeds before and on none after.
10. **A read at a backup waited out its 1.5 s, with no fault at all.** Seed 672. It waited for an entry that the backup
    had inherited, and a second move removed the backup before it heard of any commit. The new owner's outcome lists
    only entries from its commit point's epoch on, so an older one was passed over. The sealed copy now applies its
    pending entries up to that commit point, as a donor would. Story:
    `a-read-of-an-inherited-entry-outlives-the-next-move`.
11. **A clean stop could leave copies off the disk.** `swarm-of-restarts` seed 84. A stream that has fallen behind stands
    still, so a copy started meanwhile was queued at the very position where its image was later written. The old
    place in the queue then passed for the new image, the saver thought that it had caught up, and 1,045 slots behind
    it were never written. The loader noticed and refused to be an heir; with the two other disks emptied, those slots
    were gone. An image now carries its run as well. Test: `CopiesStartedWhileBehindAreWrittenBeforeItCountsAsExact`.
12. **Catching up crawled through empty slots.** Seed 2424 did not settle in 30 s. A sweep for changes reads more than it
    sends, so a chunk took only eight, even of empty logs. Over a lane with 30 ms of delay that reordered the chunks,
    each pull then ended after about one. Empty logs no longer count, and that seed settles 0.7 s after its faults end.
    Story: `empty-slots-are-caught-up-many-at-a-time`.
13. **Requests pipelined behind a `WATCH` were answered after more than 2 s.** 15 of the first 1,000 seeds of `swarm-compound`. A
    connection is not read while its `WATCH` waits, and what lay behind it was then held for 1.5 s of its own. Giving only the `WATCH`
    a deadline from its arrival still left 8 of 400. The connection now remembers a long wait, and takes it off what it reads next. Waits
    under 100 ms do not count, or a client that always watches would always be late. Story: `a-pipeline-around-a-watch-is-answered-in-time`,
    whose first form passed without the fix, because the write before the `WATCH` timed out.
14. **A scan could miss an acknowledged key just after a failover.** Found by reading, not by a seed. The key was pending, inherited, and the store
    still had its earlier tombstone: the store's scan passed over it, and the pending keys left it out as one that the store had. Backups
    and `FLUSHALL` scan in the same way. Story: `a-scan-sees-an-inherited-key-above-its-tombstone`.

Bugs 10 and 11 turned up in the ordinary test run, only because a slip in the first fix for bug 9 let the first
coordinator start 200 ms early, which gave every seed a new meaning.

## Where the simulator was wrong

- A connection to a machine that had crashed and restarted stayed silent for ever, and the judge blamed the new server
  (seed 1009). A real machine sends a reset. With that modelled, the grace given after each outage could go too.
- Digests were compared while a move that had been kept waiting was still filling (seed 643). The check now waits for
  it, and also refuses a digest with an incomplete slot.
- With 64-byte chunks and up to 30 ms on the bulk lane, copying was about as slow as the writes (seeds 264, 1031, 2941).
  The delay now goes with the chunk size. Looking into this is what led to bug 3.
- One story wrote its "new" value through a redirect, at the old owner before the seal, and so tested nothing on one seed
  in five. Its mark gave it away.
- `two-sweeps-of-one-pull-are-not-mixed` fails on seeds 7 and 53 of the first 100, at 2598842 and 787afb7 alike. Its mark is not reached, so it tests nothing there; no answer is wrong. It has since been mended, and passes on all 100.

## Planted bugs

The first hunt reported all 34 as caught. Three of them were "caught" by a story that failed anyway, and six only
because a mark went missing. So the stories must now pass unplanted first, and a missing mark does not count. Six more
stories were needed before every bug did visible harm; the hardest needed an install to arrive between its successor's
seal and install.

## Campaigns

At 09dd2fb a campaign was stopped after 65,000 seeds, of which one failed: bug 7. At 4549336, with that fixed, 12,000 seeds
and all 1,220 scripted runs passed, and reached every mark: 19.6 million operations, 37,146 moves and 50,907 faults.
The next 88,000 seeds at that commit had two failures, bugs 8 and 9, and no wrong answer: 136 million operations, 266,985
moves and 357,711 faults, in 1,025 s on 12 jobs of a busy machine.

## Cost

The aim was 50 ms a seed. It takes about 100 ms (3,000 seeds and 1,205 scripted runs in 29 s on 12 jobs, on a machine
with a load of 38 on 32 cores). The profile is flat, no function above 5%, and mostly per-slot work: each run makes,
walks and frees three copies of 16,384 slots. jemalloc gave 12%. A build with fewer slots would be much faster, but would
no longer be the code that ships, and was not tried.

The Spin model with twelve sequences of memberships has 16 million states and took 147 s and 3.5 GB. The tests check one
sequence of three epochs (885,000 states) and one of four (653,000), in 6 and 7 s.

## What the fuzzers found

A huge JSON number was cast to an integer unchecked, in a recording and in the admin API. And a record could spell out an expiry time of zero, and so be longer than the store reckoned.
[The counts of inputs](../docs/testing.md#fuzzing) are from after those fixes.
