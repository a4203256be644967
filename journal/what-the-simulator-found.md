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
[The counts of inputs](#fuzzing) are from after those fixes.

## The cases and their judges

`gimbal-sim` runs the production shards and coordinators of a whole cluster on one thread, in virtual time.
One seed gives one run, byte for byte, so every failure can be repeated and read.

```
ninja -C build gimbal-sim
build/gimbal-sim --seeds 1000                          # about 0.1 s of one core each
build/gimbal-sim --cases story/,aimed/,swarm --seeds 100000 --marks-in src   # a campaign
build/gimbal-sim --cases swarm --seed 8823 --trace 1   # 1: events; 2: messages; 3: heartbeats
```

A server with a disk saves and loads 16,384 slots, which takes most of such a run. `cmake --preset few-slots` builds a simulator with 128, in `build-few-slots`, for long campaigns of the `swarm-of-` cases that have disks.

A seed stands for a run only at one commit: any change to the protocol changes what it does. So a bug that a seed
finds is kept as a story. [What it has found](what-the-simulator-found.md).

| folder | what is there |
|---|---|
| `sim/world` | time; processes whose clocks drift by up to 2% and whose wall clocks differ by up to 40 ms; a network that carries encoded messages and delays, reorders, repeats, loses and cuts them |
| `sim/cluster` | servers and coordinators; an etcd that stalls, loses calls and applies them late; disks that fail, hang, rot and lose what was not synced |
| `sim/clients` | RESP over pipelined connections, with stale maps and reads at backups, running `gimbal check`'s workload |
| `sim/scenario` | a cluster with clients and an operator for a script to drive, its faults, and what is demanded of it |
| `sim/cases`, `sim/stories` | the cases below |
| `sim/runner` | runs cases in child processes, so that a failed `CHECK` or a hang is one failure among many |

| `--cases` | what it does |
|---|---|
| `swarm` | The seed draws the cluster, the network, the load, and which kinds of move and fault appear at all. Each run has a move, a fault and 1,000 operations, at least. |
| `swarm-collections`, `swarm-scripts`, `swarm-lists-and-sets` | The same, with large hashes and sorted sets; with Lua scripts; and with scripts on large lists and sets. |
| `swarm-compound` | The same, with hashes, `MULTI` and `WATCH`, and a scan of the whole cluster at each change of the map. |
| `swarm-proxies` | The same as `swarm`, but most clients go through a proxy of their own, with Gimbal's real client in it. |
| `swarm-of-sweeps` | Scans or flushes of every primary overlap with each other, and with moves and faults. No key may be missed, and no write after a flush deleted. |
| `swarm-feed` | A reader of [the change feed](../docs/data.md#the-change-feed) is killed and resumed. It must get every acknowledged write and no other, and no gap while a server that kept the write lives. |
| `swarm-waves` | The same as `swarm`, but moves go in waves, and every operation is paused and resumed at random. |
| `swarm-since` | The same as `swarm`, with a `SINCE` after every `ONCE`. |
| `swarm-memory` | The same as `swarm`, on small servers that are from 30% full to full, and that clients sometimes fill in mid-move. [Its judge](#the-judges-of-memory-and-disasters) demands that it heals. |
| `swarm-crowded-moves` | Clients fill small servers amid moves to new backups, which are sent on, steered and cancelled. The cluster must heal as in `swarm-memory`. |
| `swarm-with-disks` | The same as `swarm`, with clean stops, and restarts on old, empty and damaged disks. Many times slower. |
| `swarm-planned-restarts` | `swarm-sigterm-with-disks`, with planned restarts on top of the faults. |
| `swarm-kept-memory`, `swarm-kept-memory-with-disks` | The same, with servers that keep their memory in a restart. `swarm-of-kept-restarts` puts such restarts before each step of `swarm-of-restarts`. |
| `swarm-sigterm` | The same as `swarm`, with any number of SIGTERMs on top of the faults, and rolling restarts that wait only for the probe and may kill the old process. A run fails if a server without a disk exits with a needed copy, or never exits. `swarm-sigterm-with-disks` and `swarm-sigterm-memory` add disks and full servers. |
| `swarm-clocks` | The same as `swarm`, but one server's wall clock keeps being stepped by up to 1,000 hours, and servers are frozen with their monotonic clocks. One run in five also repeats dated `ONCE` requests while their outcomes are being forgotten. |
| `swarm-limping` | The same as `swarm`, but a server first gets slow links or a small part of its CPU, and the moves and the other fault come at about the time of its ejection. |
| `swarm-of-full-clusters` | Clients fill a cluster until every tablet refuses writes. Two servers of one tablet crash and come back, and the cluster must return to three copies within a minute, with nothing deleted. |
| `swarm-of-full-machines` | The same on three or four machines of two servers each, from 85% full up. The copies must be on three machines again within two minutes. |
| `swarm-of-stopped-machines` | Signals, restarts, moves and cut links on three or four machines. Two machines are then lost with their disks, counting any whose server has exited without an heir. No key may be lost, and until a crash no write may be taken on two machines. |
| `swarm-of-stopped-full-machines` | The same, from 40 to 70% full, so that a server's neighbours may have no room for its copies. |
| `swarm-three-machines`, `swarm-three-machines-with-disks` | Moves, stops and faults among servers that share three machines, so that [log members](keeping-the-third-machine.md#machines) come and go. |
| `swarm-of-restarts` | Shutdowns, losses of power and recoveries of the whole cluster, mid-move and on spoiled disks. |
| `swarm-of-waits` | `WAITAOF` through moves, crashes and troubled disks, and then a loss of power. |
| `swarm-of-returns` | Members miss writes in stalls and restarts while clients send `WAITAOF`, the cluster restarts on files of format 1 in mid-repair, and owners find more acknowledged than a turn may apply. A counter in each tablet must never fall, at any member. |
| `swarm-of-losses` | A tablet loses every copy, at rest or in a move, and the loss is accepted. Moves, faults, cuts around its members and the return of the lost servers follow. Later writes must keep every promise, and an earlier key must show one value at every member until a loss is accepted again; what lies above that second cut must be salvaged. |
| `swarm-of-recoveries` | The same after a loss of power, which may come in a move and may empty etcd. `gimbal recover` must never refuse, however it is interrupted, and every earlier key must have its last value. |
| `swarm-of-disasters` | One to three power cuts or losses of every copy, in moves, repairs and earlier recoveries. Disks hang, are damaged, emptied, stay away and return, and sometimes etcd is emptied. Clients run transactions on strings and large collections. |
| `swarm-of-power-cuts` | Two to four losses of power in a row, each during the last one's recovery or just after it, with moves, stalled writes and restarts between them, sometimes on servers that are over half full. |
| `swarm-of-power-cuts-strict` | The same, but a disk may have 64 MiB waiting, as a real one may, and no alarm excuses a loss. |
| `aimed/` | Every single and every pair of source, target, backups, active coordinator and etcd leader, crashed at every step of every kind of move, of each change of way and of cancelling; and one more crash at every step of a repair. A run fails if its step never comes or its victim is not there. |
| `pair/` | Every pair of move, drain, rebalance, restart, SIGTERM, maintenance and shutdown, each also paused, capped or cancelled if it can be. Each must end unless it is itself held, and leave nothing behind. |
| `story/` | Scripts that each walk into one trap, and show by a mark or a reply that they did. `--cases story/ --list` names them. |
| `known/` | Stories that show open bugs. Each must fail with the message that `sim/CMakeLists.txt` gives it. |
| `crowd/` | 4,000 of Gimbal's clients run auctions against 60 imitated servers, through a surge and through a failover. They must add little to an overload, and let it end. |
| `noise` | Among 200 servers, one more limps every 4 s. A move, drains, restarts, the relief of a hot server and growth by half may each take twice as long as without that. `noise-among-1000` is too long for CI. |
| `large` | 1,000 servers form a cluster, serve, move a range, and recover from a crash. |

Other names combine these, as `swarm-waves-with-disks` does. `sim/CMakeLists.txt` lists all that CI runs.

Every run ends by mending all faults and reading every key back. Its history must then pass the judge of
`gimbal check`, which includes the answer within 2 s. The cluster must be healthy, each tablet's copies identical, and
every donor's copy freed. On the way:

- A move with no fault may show clients nothing but `MOVED`.
- One or two faults are left in place, and in the last 300 ms of the next 2 s every tablet must serve a read and a
  write. One such run in ten goes on for 5 s more, in which memberships must not keep changing.
- A storm has any number of faults, with up to 30% of messages lost. `CLUSTERDOWN` is allowed from its third fault, or its start if messages are lost, until 2 s after its end. Otherwise only wrong or late answers count, and the
  recovery afterwards.

## The judges of memory and disasters

- **`swarm-memory`.** After a fault every tablet must read and delete its stored keys, and take writes unless a member is rightly full. A cluster whose data fits in 90% of its memory must heal by itself, also when one or two servers never return.
  While no server is missing, so must one that is as full as writes can make it. What donors hold counts against it only if clients filled it amid a move to new backups (M5). A fuller one must heal once enough is deleted.
- **`swarm-of-disasters`** is judged by `sim/scenario/slot_history.h`. Each slot must equal a prefix of its history, and every write that a present disk or member has must be served or salvaged, with the elements that it set.
  Sound disks must be recovered, and the times that the operator is told must be true.
- **`swarm-of-power-cuts`.** Whatever a client wrote or read a second before a cut must outlast it. That is excused (J10) if the disk of every member had an alarm for all of that time, and some disk in the run has really overrun its backlog, which is only 256 KiB here.

## The simulator's other checks

**Outages.** Wherever a run demands service within 2 s, it also looks every 10 ms at whether each tablet could commit, for the first 1,700 ms. A campaign
ends with the quantiles of those outages and the seeds of the longest, which is where to look for a chain of waits.

**Marks.** `Mark("name")` names a rare branch. With `--marks-in src` a campaign fails unless it reaches every one.

**Planted bugs.** `Planted("name")` switches one safety rule off, in the `planted` build only. `sim/planted.txt`
names the story that catches each, and `./dev test planted` demands that it does: the first of 40 seeds that fails with the bug must pass without it. Add the line yourself, or let
`./dev hunt` search for those that are missing or no longer hold. A mark that goes missing does not count: the bug must do harm.
To watch one: `build-planted/gimbal-sim --plant NAME --cases story/... --trace 1`.

**The model.** `sim/model/membership.pml` is the change of membership in Promela: seal, choice of log, fallback, install
and the wait for promises. Spin checks every interleaving of three epochs with reads and of four without, each for one
sequence of memberships, and must find each of fourteen planted bugs.

With `-DLOSS` the second epoch accepts the loss of the first, as `accept-loss` and `recover` both do. The lost members may return, and the third epoch is a move or a failover: five kinds with `-DWIDE`. `sim/model/check.sh holds -DWIDE` checks twelve
sequences, in a few minutes and 4 GB. Eleven more runs cover the pairs of epochs that a move's ways, its changes of way and cancelling make.
`silence.pml` has the rules for reads while a member is silent, with ten planted bugs.

**What it cannot see**: speed; sockets, threads and everything else in `src/io` and `src/node`; real etcd. Its links reorder even in calm weather, which TCP does not, so writes stall more often than in life.
Its workloads are those of `gimbal check`, not every command.

## Hazards of moving data

Ways in which a store that serves while it moves is known to go wrong, and what would catch each here. Names with hyphens are
stories. The last column is a planted bug that brings the hazard back or, in plain words, a change to the code that made the test fail.

| hazard | tests | fails with |
|---|---|---|
| A write at the new owner gets a lower version than the key once had. | `versions-outlive-deletion-and-move`; `versions_rise` in every run | versions without their epoch |
| A key that has not arrived is taken for absent. | `not-here-yet-is-not-absent`, `a-hash-keeps-the-fields-…`, `a-scan-waits-for-a-filling-slot`, `test_keys_in_flight.py` | `read.takes_missing_for_absent`, `scan.lists_an_incomplete_slot` |
| A read that waits for its key is overtaken by a later one on its connection. | `pipelined-reads-of-a-key-keep-their-order`; `in_order` in every run | `read.overtakes_a_held_read` |
| A record that comes late undoes a deletion. | `deletion-outlives-the-bulk-pull`, `late-priority-pull-revives-nothing`, `a-glimpse-ends-when-…` | `fill.drops_tombstones`, `key_pull.merges_after_complete`, `read.glimpses_past_a_complete_copy` |
| A repeated request runs again, because its outcome stayed behind. | `once-records-move-with-the-slot` | `read.does_not_pull_once_records` |
| A repeat runs again, because its `SINCE` spared a pull that was needed. | `a-new-write-needs-no-pull`, `a-write-beside-a-proposal-…`, `swarm-since` | `once.since_spares_every_pull`, `once.since_trusts_a_proposal` |
| The source frees its copy while it is still needed. | `donors-keep-their-copies` | `donor.frees_before_lineage_ends`, `coordinator.settles_before_complete` |
| A crash or a second move loses track of where the old data is. | `lineage-outlives-source-and-target`, `chained-moves-follow-every-link`, `a-sweep-sees-what-its-donor-gains-meanwhile`, `aimed/` | `coordinator.forgets_lineage`, `fill.trusts_an_incomplete_donor`, `donor.sweeps_by_hash_while_filling` |
| Slots come back to a server, and its old copy comes to life. | `there-and-back-revives-nothing`, `a-watch-of-an-absent-key-ends-with-its-epoch` | `rejoin.mixes_old_and_new_copy`, `watch.outlives_the_epoch` |
| Misses outrun the priority pulls, or each request pulls for itself. | `priority-pulls-are-batched`, `no-key-is-pulled-twice-at-once` | `key_pull.asks_for_each_request` |
| Misses swamp the target, or absent keys fill its memory. | `test_a_read_of_very_many_keys_…`, `src/shard/shard_test.cc` | a queue that is searched for each batch, and has no bound; storing every absence |
| Requests are held while the coordinator or etcd does its part. | `handover-needs-no-coordinator` | serving only once the map says so |
| A request queues behind bulk data. | `no-request-waits-behind-bulk-data`, `link_pace_test.cc` | delaying key replies like bulk data |
| Moving a few slots reads the source's other data. | `a-move-reads-only-its-own-slots` | moving the whole tablet |
| An index that grows or shrinks spoils a cursor. | `Stalls.CursorsOutliveTheIndex…`, `RandomOperations` | a cursor that counts entries |
| A client makes keys collide or crowd, or two copies list keys in different orders. | `index_table_test.cc`, `keys-that-were-made-to-collide-do-not`, `a-member-awaits-the-clusters-secret`, the end of every run | an unkeyed hash; `install.needs_no_map` |
| A record changes or moves while the relay reads it. | `PinnedRecordsStayAsTheyWereListed`, `APartLacksNoRecordAsOf…` | no pin; looking for a copy after listing |
| A rehash, a page fault or freeing holds requests up. | the rest of `src/store/stalls_test.cc` | one table a slot; no pager; freeing at once |
| A replaced owner still answers reads. | `paused-owner-wakes-to-nothing`, `deaf-owner-is-waited-out` | `read.needs_no_promise`, `handover.skips_the_wait` |
| A server with an old map reports a loss that has ended, or never was. | `a-replaced-filler-claims-no-loss`, `an-old-map-shows-no-loss` | `loss.trusts_an_old_map` |
| A server exits with a copy that is needed. | `leavers-stay-until-their-copies-are-made`, `a-leaver-that-is-down-…`, `without-disks-no-server-leaves-…`, `a-leaver-stays-until-its-disk-…`, `swarm-sigterm` | `departure.donor_exits_early`, `departure.exits_when_down`, `departure.exits_without_a_disk`, `departure.exits_without_saving` |
| A rolling restart outruns the repairs. | `rolling-by-the-probe-loses-nothing`, `swarm-sigterm` | `ready.ignores_repairs` |
| A replaced owner still counts keys. | `a-replaced-owner-counts-no-keys` | `read.needs_no_promise` |
| A slot goes on refusing after its donors are back. | `a-loss-ends-before-the-sweep-comes` | `loss.lasts_until_the_sweep` |
| A write shows before three servers have it. | `unreplicated-write-is-never-shown`, `an-inherited-entry-is-not-pulled` | `read.shows_pending_entries`, `install.applies_inherited_entries` |
| A change of way, or a cancel, gives the range back to a source that has missed writes. | `every-change-of-way-keeps-every-write`, `a-cancelled-move-takes-its-writes-back`, `test_ways.py` | `rejoin.mixes_old_and_new_copy` |
| A server that was away is trusted. | `an-old-disk-revives-nothing`, `a-damaged-disk-is-no-heir`, `a-backup-is-sent-only-what-it-missed` | `copy.applies_abandoned_entries`, `disk.trusts_any_closed_stream` |
| Three servers on one machine pass for three copies. | `a-lost-machine-takes-one-copy` | placement that ignores hosts |
| A benchmark hides the spike: in a closed loop, among the other slots, or in a long average. | `test_a_stall_is_charged_…`, `test_the_moving_slots_are_reported_apart_…` | counting every slot as moving |

## Fuzzing

Before 0.2.0, each of these ran for ten minutes (`bulk` for one) under ASan and UBSan, sharing a busy machine. `./dev test unit` replays their corpora.

| fuzzer | feeds | inputs |
|---|---|---|
| `request` | clients' requests and every command; also the parser of `gimbal import --file` | 2.1 M |
| `reply` | servers' replies, errors and maps, in the client library; its reader serves the tools too | 3.1 M |
| `frame` | peers' frames, handshakes and messages | 16.6 M |
| `messages` | any messages into a whole shard or coordinator | 304,000 |
| `bulk` | parcels of chunks, unpacked, lent blocks and merged; the slot must equal one merged record by record | 250,000 |
| `http` | requests at an HTTP port, none of which may pass without the token | 2.5 M |
| `admin` | the admin API's bodies, into a whole coordinator | 26,000 |
| `etcd` | etcd's answers, and the values stored there | 10.8 M |
| `log` | a shard's files and their names | 451,000 |
| `backup_file` | backups | 18.9 M |
| `credentials` | files of users and secrets | 5.1 M |
| `recording` | what `gimbal bench` saves for merging | 1.7 M |

`script` feeds any bytes to Lua, as a script and as input to its libraries. `import_file` reads them as an RDB file, CSV, JSON Lines and commands, whole and in small pieces, which must agree. Their corpora are replayed too.

`admin` and `messages` are slow, and far from exhausted. Debian's HTTP library is not instrumented, so `http` explores it blindly.
OpenSSL is not fuzzed here, nor what the tools do with a reply or a JSON document once a library or the reader above has parsed it.
