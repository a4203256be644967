# Reviews of changed tests

A test may be replaced only by one as strict. A model that wrote none of these changes read each since 1d9a083b, against the promises. It ran nothing.

## Up to 5ea11fb7

| test | change | verdict |
|---|---|---|
| `broken_link_puts_new_writes_on_two_machines.py` (J3) | Deleted, for `Machines/BrokenLinks`. | **Weaker.** The new test asks for an alarm, and the writes are still lost. The script and the known issue are back. |
| `tools/promises/absences.py` | New. After two crashes in a restart, it judges no `CLUSTERDOWN` or outage. | **Allows more than row 99**, which excuses only tablets that all three concern. Losses and wrong answers are judged throughout. |
| `check_through_losses`, now `losses.py` | A slot goes back while the command runs; a later write may be only in the salvage file. | Allows what row 89 does, and is stricter otherwise. Its unit tests all moved with it. |
| `spot2.py`, the import | A list must arrive, and a stream must give exit code 1. | Stricter. |
| `compare_copies`, now `copies.py`; `blur` | Every slot, and its machines; no write that `WAITAOF` counted may go. | Stricter. |
| `disks-that-failed-as-the-notes-ended-need-an-operator` | Demands a refusal, where it expected a loss. | Stricter. |
| `AFailedWatchStopsOnly…`, now `AWatchThatTimesOutStopsOnlyItsOwnTransaction` | The `WATCH` gets `OK`, so another slot's transaction gets `CROSSSLOT`. | As strict: nothing runs unwatched, and the next user is served. |
| `test_a_failed_watch_aborts_no_later_transaction`; `test_the_timeout_counts_from_receipt_…[WATCH]` | Neither demands an error from `WATCH`. | The same verdicts and limits. Only the test above still shows what such a `WATCH` gets, and not at the proxy. |
| `test_a_replica_whose_link_is_up_but_silent_is_refused` | The replica now lacks a write. | As strict. |
| `TwoNames.*` | A real handshake; a sound server is no longer blamed. | Stricter: the wrong one is never believed. |
| `Workload.GoesOnAskingForAKeyThatFailedUntilItIsServed` | 10 to 30 ms in place of 1 to 3 s. | As strict. The old times demanded J34. |
| `swarm-crowded-moves` | No allowance for donors. | Stricter. |
| `Machines.OneWhoseLinksKeepBreakingIsTriedEverMoreRarely` | Deleted with its fix, which was undone. | Sound. The bug is a known issue, whose script now loses 30% of the packets. |
| The stories of restarts, late reports, missing files and a new server's disk | Each gained a variant. | The originals are unchanged. |
| The scripts for a failed import, J9 and libraries' scans | They show what is left of each bug. | Sound. The cases that they showed have tests. |
| Other expected failures | Deleted, or made plain tests. | Each has a fix. J30, J34 and J49 have remainders, which are known issues again. J14, J41, J58, J70, J107 and parts of J43 and J46 were refuted. |

6ab8e4f9 took ruby-redis out of `test_a_scan_fails_if_a_primary_leaves_meanwhile`, together with the fix that it tested. That case is an expected failure again.

## From 5ea11fb7 to 44732f7a

Another model, which wrote none of these changes, read every line that was removed from a test, a story or a judge. It ran only the two stories in the last rows.

| test | change | verdict |
|---|---|---|
| `test_a_scan_fails_if_a_primary_leaves_meanwhile` (6ab8e4f9) | Lost its case for ruby-redis. | **Weaker, with its fix undone.** The case for node-redis is unchanged. Ruby's has a script that stops a server half way through, and is a known issue. |
| `test_deletions_leave_a_waiting_filler_within_its_memory[0123]`, `a-waiting-filler-needs-no-witness-of-a-crash` | With the witness killed, the first has its mark of 0.2.0 back. The story made way for `reset-connections-prove-no-crash`. | **Weaker, and rightly.** They passed only by a step that lost writes. The limits are the same, the witnessed case passes, and the rest is M10. |
| `Machines/BrokenLinks` | Demands three machines for all 15 sets of links, where it demanded an alarm. | Stricter about the copies. **One check was lost:** that the alarm ends within 2 s of the mend. `OneThatIsCutOffCountsAsDown…` took over only its beginning. |
| `OneThatIsCutOffCountsAsDown…`, `AServerWithOnlyLogsToTake…` | The server is cut off from both other machines. | As strict. The old cut no longer leads to the state that they test, and `Hubs.*` ask more of it. |
| `HasOrphanedPages` | Skips the notes of `SLOTLOAD NEWER`. | As strict. It skips only a record that has an expiry and is named after its own version. The judge takes that rule from the program. |
| `changes-that-do-not-fit-leave-room-for-writes` | New keys and deletions, in place of overwrites. | As strict: the same limits, and it still waits for the memory to run short. Overwrites must now heal, in `catch_up_stories.cc`. |
| `known/the-halves-of-a-slot-meet-in-a-full-cluster` | Also writes new keys. | Sound. It shows what is left. The old case has a story, though that hides the lack of memory from the coordinator, and the old one healed with only 22 seeds of 24. |
| `KeysExpireSoonerOnceMemoryIsShort` | Keys of 4 s in place of 1 s. | As strict. The limits are the same, and brief keys have a tighter test. |
| `WaitsForMoreRoomAfterAFailedRound…`, `MemoryFolder` | A file that was never synced is removed, and not counted. | As strict: the free room is the same, and so are the assertions. |
| `driver.rb` | Reports a system call's error as the call's. | As strict. Any error still fails a move, and values are judged as before. |
| `test_disks_of_an_earlier_clean_stop…` | Changed, and changed back. | Unchanged, as is `src/check`. |
| `test_a_pipeline_does_not_age…`, `a-move-in-waves-keeps-its-room`, `WideCrashes`, the scheduler's and relay's tests | Gained a variant, or a parameter. | The originals are unchanged. |
| `BulkDataNeverStopsAndARepairGetsMore` | Unchanged, but a move among requests now takes another branch, whose test asks for 1%. | **Covers less.** Row 118 promises 3%. That is a cost of the bound on p99, and a known issue. |
| `long_mget_gives_up_on_sound_keys.py` | 512 late keys in place of one. | Sound. It shows what is left. |
| Twenty scripts of open bugs, and two marks | Deleted. | Each went with a fix. The remainders of J3, J25, M2 and F15 are known issues. `test_keys_that_live_for_100_ms…` depends on speed, so CI runs only that bug's unit test. |
| `tools/promises/absences.py` | Excuses only the tablets of all three servers. | This reader's own change, which nobody else has read. It is stricter. Where fewer than three servers are left it still judges no outage, as row 24 allows. |
| `known/a-move-across-two-old-cuts-stops-no-write` | Kept its mark when F14 was fixed. | The mark was stale at b179dc51: the story passes. |
| `known/a-limping-owners-heir-serves-while-it-tries-a-recruit` | Kept its mark when J116 was called fixed. | It still fails at b179dc51. Not traced: its 150 ms may be too short for any handover over links of 50 ms. |

## 801fddc4, 4abb592c and c7ffb9b8

A third model, which wrote none of these changes, read them. It ran none of the tests for this.

| test | change | verdict |
|---|---|---|
| `tools/promises/absences.py`, `check.py` (801fddc4) | After two crashes in a restart, only the tablets of all three servers are excused. | Stricter than before in every case, and losses and wrong answers are judged throughout. **It still allows a little more than row 99.** The excuse lasts until the cluster has healed, not until that disk is loaded. And it covers the proxy's pipelines and `MGET`s in every slot, for `CLUSTERDOWN` as well as for lateness. |
| `a-void-copy-is-installed-without-the-map` (4abb592c) | Up to two moves before the sleeper wakes. | As strict. The faults, waits and final check are the same, and so is the other variant. |
| `OneThatIsCutOffCountsAsDown…` (4abb592c) | Demands that the alarm ends. | Stricter. It counts from when the status shows the mend, where the lost check counted 2 s from the mend itself. |
| `known/a-move-across-two-old-cuts-stops-no-write` (4abb592c) | Deleted, since it passes. | **Covers less.** It cut the target from the owner and a backup. `a-move-across-two-broken-links-waits-for-no-promise` has a tighter limit, but cuts it from the two backups. The story should have lost only its mark. |
| Four stories of overload (c7ffb9b8) | Expected to fail. | **Weaker, with their fix undone.** Their bodies are unchanged, each must fail with its own message, and F17 is a known issue again. The two regressions that undid the fix got no test. |
| `ACloneNeverShowsItsClients…`, now `ACloneNeverRedirectsTo…` (c7ffb9b8) | The original's servers may be primaries, if they are marked as unproven. | **Weaker, with that part of its fix undone.** The rest is a known issue. Its test is not strict, so a pass will go unnoticed. |
| `test_a_half_started_clone_leaves_its_running_original_alone` (c7ffb9b8) | Looks in `GIMBAL MAP`, in place of `CLUSTER NODES`. | **That half can no longer fail.** It looks for `host:port`, and `GIMBAL MAP` gives the two apart. A `MOVED` to the original is still caught, and the checks of the original are unchanged. |
| `test_a_cold_start_leaves_each_primary_only_its_own_slots` (c7ffb9b8) | New. | Sound: one primary's `FLUSHALL` must delete some keys, and leave others. |

## b1efb3e4, 7b984437 and 67498f8b

The same model read these, and ran none of them.

| test | change | verdict |
|---|---|---|
| `TheLibraryAgreesWithTheCommandTable` (b1efb3e4) | A read that the table routes to the owner must be `kReadAtOwner`. | As strict. Each command must still have exactly one kind. |
| `test_partition_ends_in_a_membership_that_works_and_stays` (7b984437) | Allows one merge of neighbours with the same members. | As strict for a tablet that is not merged, and the times are the same. **One narrow gap:** a part whose epoch is below its neighbour's could change members, change back and be merged unseen. |
| `test_deletions_leave_a_waiting_filler_within_its_memory[123456789-False]` (7b984437) | Was a plain test, and may now fail or pass. A case with a witness was added. | **Weaker.** The limit and the load are the same, and M10 describes such a failure. But the test was marked where the system should be mended, and this case can no longer show a regression. |
| `AMembersStatusDoesNotEndAnElection` (7b984437) | New. | Sound. |
| `a-move-across-two-old-cuts-stops-no-write` (67498f8b) | Back, as a plain story. | Stricter than it was: the same 500 ms, and the reply must be `OK`. |
| `test_a_half_started_clone_leaves_its_running_original_alone` (67498f8b) | Also looks for the host and port apart. | That mends the half that could not fail. |

## From d278499b to 0461d381

An independent model reader, which wrote none of these changes, read them. It ran the unit tests of `tools/promises` (33 passed) and `absences-wide` on 0.2.0, and no other test.

| test | change | verdict |
|---|---|---|
| `test_deletions_leave_a_waiting_filler_within_its_memory[123456789-False]` (4ac70ef4) | A plain test again. | Stricter, with the same load and limit. |
| The stories of catch-ups (c054f1a7) | Gained a variant without deletions. | The originals send and demand the same. |
| The swarms' `CLUSTERDOWN` (aec8094b) | Allowed only from a storm's third fault until 2 s after it, and never in a last reading. | Stricter. A run without a storm still allows none. |
| The swarms' donors, and the judge of salvages (aec8094b) | Donors are excused only where M5 can arise. A salvage must have collections and their elements. | Stricter. |
| `tools/promises/check.py`, expiry (aec8094b) | No excuse across a step of a clock. One unit test replaces two. | Stricter, and right by rows 11 and 95. The new test fails an early and a late expiry. |
| `tools/promises/absences.py` (aec8094b) | No `CLUSTERDOWN` after two crashes in a restart, and the wait ends when that server is back. | Stricter, and right by row 99 as it now stands. Only its unit test shows the rule firing: 0.2.0 gave no `CLUSTERDOWN` in three restarts. **It can raise a false `ejected`,** and did in one of those. A server that returns over 3 s after the two crashed ones logs their old processes as down with its first map. |
| `AScriptsOwnErrorStopsNothing` (049ad52c) | `MOVED_ON` must come as `ERR MOVED_ON`. | As strict: the same codes, compared exactly. |
| `alerts_test.yml`, for `GimbalMemoryFull` | The room falls from 20 MB to 109 KB, where it fell from 20 bytes to none. | Sound. The alert must fire with a rest too small to use. A room of 20 bytes now counts as full, on purpose. |
| Five scripts of open bugs | Deleted with their fixes. | Each has a story or a test of the coordinator, but **none on real processes**. The remainders for a lone machine's clock and for a catch-up are expected failures. |
| The new tests | | By reading, each asserts something, and none depends on scheduling. `AClientThatLooksUpAheadSoonAsksForTheMapAgain` uses the real clock, but polls once more after its wait. |

## From 07cc1d37

Independent model testers, which wrote none of these changes, read them.

| test | change | verdict |
|---|---|---|
| `ALoadThatKeepsNewerKeysGoesByTheCollectionsVersion` and `TheNotesOfExpiredFieldsAreSmallAndGoWithTheirHashes` (b12a67a0) | A restore's notes must stay when their keys go. | The old checks were wrong: they demanded the loss of notes that row 192 needs. Otherwise as strict: an exact count, only such notes, and none after 30 days. |
| `test_every_statefulset_rolls_under_load` (417d9f1d) | Waits for every tablet to be in three zones, where it looked once after `healthy`. | The old check demanded too much: `healthy` leaves zones out, and row 77 makes them a preference. With the new `RollingZones` unit tests it is as strict as the promises, but **only those guard the bug**, since the balancer parts copies within seconds. |

## From aa31933d

A model that wrote none of these changes read them.

| test | change | verdict |
|---|---|---|
| The queue of `./dev test` | One job for each test, with CPUs of its own; the swarms are jobs by themselves. | As strict: the same stages, marks and numbers of seeds. |
| Tests of a move that a fault overtook: `move_test`, `operation_test`, `cancel_test`, `way_stories`, `pairs`, `test_crash_mid_move`, `test_stopping` | The move must wait, name the server that it waits for, and arrive once that is back. | The old ending is no longer the product's. Stricter: every swarm now also demands that each move reaches its goal. |
| `ExpectNoFlapping` | A tablet of a move that has resumed in those 5 s may change five times, where any tablet could change three times. | **A looser count, for those tablets only.** A resumed move takes two changes by design. It was made after seeds had failed; two other failures with that message were real, and were fixed in the coordinator. |
| `swarm-of-restarts` | It waits for resumed moves before it picks a server that has no copy. | Sound: only its set-up had failed. |
| `AwaitLeavers`, `AWriteDuringAStopOnAFullThirdOutlivesTwoMachines` | A server with no heir on a third machine is killed, where it had to exit. | Right by the new rule, and only where `MustKeepAMachine` holds. |
| `test_a_restart_stops_no_writes_on_three_half_full_machines` | Marked as a bug that seldom shows. | It guards less than it did. The issue stays listed. |
| Three stories of glimpses and pages | They run with `builds_slots` off. | They are about a slot that arrives in pieces, which nearly full servers still do. One swarm in six runs so too. |
| `test_proxy`, `test_proxy_timing`, `test_late_writes` | `SETV`, or `SET` with `GET`, in place of writes that are now joined. | As strict: they need writes that go singly. |
| The scheduler's tests of the gentle share | Deleted with it. | Sound. |

Another model read the tests that were deleted or lost most lines.

| test | verdict |
|---|---|
| `upgrade_from_release.py`, from 0.1.0 | Replaced by the upgrade from 0.3.0. That had lost the released proxy's `SCAN`, and the released client's run through a move and a crash; both are back. |
| The script of SIGUSR2 on three machines | **Weaker.** With disks, its replacement writes only after the server's exit, and crashes one other machine. Only the case without disks loses both. |
| The script of the firewalled machine | Comparable. Its replacement rejects packets where the script dropped them, and has one wiped restart for two with disks. |
| Four scripts that needed 0.1.0 or 0.2.0 | Their bugs remain, and **no test shows them now**. One had been taken off the known issues by mistake, and is back. |
| `test_a_long_pipeline_has_one_timeout` | **Weaker:** one timely attempt in 20 s passes. |
| The pipeline of writes to one key | It counts commands, and no longer checks a time. |
| An older coordinator reading log members | Deleted with the form that 0.2.0 needed. **No test has 0.3.0 read format 8's log members**; by reading, it does. |
| `test_mending.py`, `conftest.py`, `test_security.py`, `test_tutorial.py` | As strict, or stricter. |

## From 750f5354

A model that wrote none of these changes read them, and ran nothing. No planted bug, seed or judge was dropped or loosened. These are weaker:

| test | what is weaker | what would restore it |
|---|---|---|
| `link_pace_test`, for `link_window_test`: a link that slows down | The mean queue may be 1.5 ms, where it was 0.5. It gets 1 s to settle, for 0.2, and 5 s to recover, for 1. It has three senders, for one. | The old bound and times, with one sender. |
| The same: a shared near link | Two senders had to keep the queue's p95 under 150 µs. Now one must, and twelve get 500 µs. The product [has regressed here](a-pace-for-each-link.md#a-slow-and-quiet-link), and no test shows it. | The old bound with two senders, and an expected failure for the short move. |
| The same: cases that are gone | The queue's p95 on a far and noisy link; the queue beside an overloaded peer; another job's queue before the start; senders sharing a link that slows down, for 30 s; senders that run for 5 ms in 104. Starved senders run for 10 s, for 30. A repair must use 0.8 of a near link, for 0.9. | Those cases in the new model. |
| The filler's window | The old tests ran the real one. The new model has its own imitation of `PullWindow`, so no unit test covers that, or its rule for a donor of 0.3.0. | A test of `PullWindow`. |
| `test_a_repair_uses_a_slow_link_…`, for the script of V9 | It sends no request, and judges the link's backlog. The link's burst is 64 KB, for 4, and so hides up to 26 ms of data. It does add a least rate. | The median read against that at rest, with a burst of 4 KB. |
| The script of V10 | Only the model's `UsesMostOfALinkThatKeepsStalling` replaces it. No real process moves data over a noisy link. | The script as a test that demands 8 MB/s. |
| Three of `plain_caller_test` | They await each answer before the next request, since writes now have their own connection. They no longer match replies to pipelined requests. | Two auctions in flight on one connection, also when it breaks. |

These are sound:

| test | why |
|---|---|
| `a-rebalance-waits-for-calm-after-a-repair` | It forbade any move, and now only copies by the repair's servers. That is narrower, and was done after 7 seeds of 12 failed, but it is the rule that the manual already gave. The times are the same, and such a copy must then begin. |
| `delivery_test` and `bulk_fuzz` | The slices that they checked are gone. The fuzzer compares as before. |
| The coordinator's rig | It no longer reports answered pings of a server that is not running. |
| The simulator's network | It delays the same two messages as before. |
| The script of a server that is back at once | It counts the bytes that go to the bulk ports, and no longer those from them. Its bound is the same. |
| Three stories of overloads, and the test of F11 | They were expected failures, and now must pass unchanged. |

## `OOM` from a server that only writes have filled

A model that did not write 081d7d63 read it. The simulator's check already allowed a server to be full of clients' writes, but recognised that only by its ballast.
It now also accepts a server that had room when the wait began, if no copy has taken or reserved any since. That is the same rule. It would miss a repair that leaves only just over a 64th of the memory, which the old check caught only if clients then used that up.

## The simulator's watchdog under ASan

On a slow machine one story passed the 60 s after which a run is called hung. It takes 56 s under ASan and 7.5 s without, as it did before the change under test. The limit is now four times as long under ASan.
A model that did not write that read it: the plain build runs the same cases and seeds at the old limit, so only a slowdown that ASan alone shows would now pass.

## From 6bb6123d to f17269e9

A model that wrote none of these changes read them, and ran nothing. No promise is weaker than 0.3.0's, and no planted bug, seed or judge was dropped. These cover less:

| test | what is weaker | what would restore it |
|---|---|---|
| `test_passing.py`, for four scripts of libraries in a move | It makes 4 moves, where three of them made 25. redis-py's threads reordered 5 pipelines in 25 moves, so about half of its runs would miss that bug. The safe settings, which `follows-moved` still needs, are no longer tested. | 25 moves, and a case with `follows-moved`. |
| The scripts of J105 and of a slot that comes back | Both bugs have remainders, which **no test shows**. | A script for each remainder. |
| The script of J56 | Stories replace it, so only a benchmark counts what real processes copy. Nothing shows [the cases that are still copied whole](a-successor-is-waited-for.md#after-the-repair). | The script as a test that demands a tenth. |
| `BulkDataNeverStopsAndALastCopyGetsMore` | The same shares are now demanded only for a tablet with one copy. Any other repair may get a 32nd of a busy shard, where it got an 18th. | Nothing: [that is the design](a-repair-yields.md), and no promise gives a rate. |

Two known issues of a balancer that never rests were removed when only the model showed the last mends. [On 90 machines](a-balancer-that-rests.md#at-full-size) it had not come to rest.

These are sound:

| test | why |
|---|---|
| `test_lateness.py` | Its reader rests 1 ms, so that a stall's share of the reads no longer depends on the client's speed. Its set-up ends a report earlier. The counts and the events are the same. |
| `test_the_cut_over_compares_a_key_that_is_copied_meanwhile` | Its wait could match the first snapshot. It demands the same. |
| `swarm-of-full-machines` | It was wrong: of a tablet with four members it crashed three. Other runs are unchanged. |
| The simulator's check of a leaver without a disk | It excuses only a restart that keeps its memory, which no older case has. |
| `link_pace_test` | Stricter: the bounds that the last review missed are back, with the real `PullWindow`. Its senders now also look between their writes. |
| `the-last-copy-is-sent-once` | Stricter: 1.25 times the data, for 1.5. |
| `PipelinesLeaveASharedCpuToShortRequests` | An expected failure that must now pass, with a least share besides. |
| `test_a_run_on_many_machines_climbs_…` | It picks its three rows by name, and demands the exact count of records. |
| The bad day's spinners | They held a CPU for a tick, which no real machine would. **Figures from before dec2e25d are not comparable** with later ones. |

The new process tests wait for states, and no race was found that would fail one. Like the older ones, those with a gateway fail if the machine stalls for its timeout. Three can pass without showing what they aim at:

- `test_a_standby_has_every_kind_of_value_…` looks for " 0 slots taken whole", which the follower's first line says before it has taken any. It should demand that of every line.
- `test_a_standby_scans_past_what_has_expired_…` meets no expired key if the switch takes over 2 s, since the source has deleted it by then.
- `test_a_kill_at_any_step_of_a_restart_…` reads the log every 20 ms, so its kill may strike a later step.

## ab92f441 and 46d52927

A model that did not write them read the changes to `AHandoverDoesNotMakeEveryReplicaTickMoreOften`, and ran nothing. **After the second, it is as strict as before.**
A backup now asks at most every 50 ms, so its questions no longer count the ticks. The first change only moved their bounds, and would have passed ticks of 8, 12 or 15 ms.
The second counts the ticks themselves, within the old bounds of 20 to 55 a second, and bounds the questions too.

## A flush under TSan

`test_flushall_deletes_every_copy_and_versions_go_on_rising` failed 3 of 5 runs under TSan on a slow host. Its largest flush took 1.3 to 1.5 s there, and a request may take about 1.4.
The optimised program takes 44 ms, and took 47 ms at 6bb6123d, so the test was timing the sanitizer. It still demands `OK` at the first try of the optimised program.
Under the sanitizers it may now repeat the flush after that one documented answer, so ASan's run and `./dev check` no longer check the time. An independent reader found the test wrong, and the whole suite as strict as before.

## A planted bug's catcher

`old-disks-of-donors-last-until-they-are-pulled` no longer catches `disk.frees_what_a_recovery_needs`, probably because a loaded copy now also stays until its tablet is on three machines. Two other stories do, and the list names one of them.

## J116's story

Seed 1 stopped showing this open bug. It shows in 6 of the first 12 seeds, and did in 5 at 6bb6123d, so the test now runs those twelve.
A second reader found the same six, and the change sound: the test fails once no seed shows the bug, and still demands the bug's own message.

## From df176734 to 22fb3e05

A model that wrote none of these changes read them. **Each test demands what it did before.**

| change | verdict |
|---|---|
| The leavers' rest (`df176734`) | Sound, by reading. A resting leaver keeps its seat, and is no likelier to be told to exit than while its tablet may not change. The count is lost with a coordinator, which costs five more tries. No story aims at the rest. |
| The catcher of `disk.frees_what_a_recovery_needs` | **That name plants two bugs, and the catcher does not need the one in `SlotTable::MayFreeLoaded`.** With only that guard removed, it and the old story passed. `a-recovery-leaves-each-slot-on-two-disks` failed, but only for a mark that it missed. |
| The tests that run the manual's examples | They read the same examples on the new pages. The README's test runs two more, and the check of commands and flags also reads CONTRIBUTING.md. |
| docs/promises.md | No promise is weaker than at `e3157e1a`. J78 and J18 left a row; neither was a known issue any more. |
| `Door._slot_that_a_replica_lacks` | It still gives a listed replica that is no member of the slot, and one must exist. The cases are the same. |
| `scatter_backups`; `Cluster.init` | They only wait for more, before a test begins. |
| `topology_test` | Its maps have the new layout. The one beside 0.3.0 has one case of its own, and the simulator. |
| `test_a_job_that_holds_reads_up_…` | The same assertions. Its set-up now avoids writes that are put off, which the servers count as late reads. |
| `…_harms_nobody_else_at_a_gateway` | The same assertions and load, but on six CPUs, for three. Its siblings have five. |
| The start of a bad day on crowded CPUs | Later, and before anything is measured. |

## A flush's last round under TSan

The sanitized case may now also repeat a flush that says `UNCERTAIN` because its last round did not commit in time, but only if that answer came after the flush's 1.4 s.
A model that did not write the change found it sound: the optimised case still needs `OK` at once, and both still demand `OK`, no records and rising versions.
With [stalls](tests-that-depended-on-luck.md#stalls-of-100-ms-on-purpose) it then passed 29 runs of 29. The flush in `test_one_node.py` takes 0.3 to 0.4 s under TSan on free CPUs, and is unchanged.
