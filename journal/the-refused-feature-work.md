# The refused feature work

Commit 58988c01 holds work on top of 389f8540 that was not released: it adds features, and its timed tests failed. The next commit takes it out again.
That work also found bugs of 389f8540. We brought over the fixes that stand by themselves, and left those that are speed work, are entangled with features, or may have caused those failures.
Of the fixes that were brought over, each story or unit test below was first seen to fail without its fix.

To see a fix there, run `git diff 389f8540 58988c01 -- PATH`. Paths of code are under `src/`, names with hyphens are stories, and `*.md` are entries of that commit's journal. Ids are those of [the known issues](../docs/known-issues.md).

## Brought over

| id | bug | its fix there | its test there |
|---|---|---|---|
| J112 | [A void copy made three good ones void](bugs/bug-a-void-copy-made-three-good-ones-void.md) | `tablet/slots/copy.cc` | `a-void-copy-takes-no-other-past-the-cut` |
| J108 | [A rebuilt map took the shortest log](bugs/bug-a-rebuilt-map-took-the-shortest-log.md) | `coordinator/decide/cut.cc` | `a-rebuilt-map-keeps-what-a-lost-epoch-inherited` |
| J109 | [An epoch that never served hid a write](bugs/bug-an-epoch-that-never-served-hid-a-write.md) | the same | `an-epoch-that-never-served-hides-no-write` |
| J110 | [A branch of forked logs was dropped](bugs/bug-a-recovery-dropped-a-branch-of-forked-logs.md) | the same, and `tablet/handover/spans.cc` | `forked-logs-are-served-or-salvaged` |
| J111 | [An island that formed during an order gave stale reads](bugs/bug-an-island-that-formed-during-an-order-gave-stale-reads.md) | `coordinator/decide/recovery.cc` | `an-island-that-forms-during-an-order-stops-first` |
| D11 | [A salvage lacked a slot's first writes](bugs/bug-a-salvage-lacked-a-slots-first-writes.md) | `tablet/slots/copy.h` | `a-salvage-has-a-first-write-from-before-an-earlier-recovery` |
| J28 | `DBSIZE` lacked a key that had been read | `shard/executor.cc` | `dbsize-waits-for-guarded-entries` |
| | [`gimbal recover` passed over a gap](bugs/bug-recover-passed-over-a-gap.md) | `coordinator/decide/recovery.cc` | `a-recovery-does-not-pass-over-a-gap` |
| D6 | [A second shutdown reported a false loss](bugs/bug-a-second-shutdown-reports-a-false-loss.md) | `coordinator/decide/roster.cc` | `test_a_second_shutdown_does_not_blame_servers_that_saved_in_the_first` |
| D7 | [A sealed log made `recover` refuse](bugs/bug-a-sealed-log-made-recover-refuse-sound-disks.md) | `shard/reporter.cc` | `a-sealed-owner-notes-only-its-commits` |
| D8 | [`accept-loss` said that nothing was unavailable](bugs/bug-accept-loss-said-that-nothing-was-unavailable.md) | `coordinator/decide/recovery.cc` | `members-that-have-just-crashed-are-not-called-available` |
| D9 | [A new server's disk was missed](bugs/bug-a-new-servers-disk-was-missed.md); partly fixed | `disk/shard_disk.cc` | `a-new-servers-disk-is-not-missed` |
| D10 | [Idle epochs passed for lost writes](bugs/bug-idle-epochs-passed-for-lost-writes.md) | `coordinator/decide/commit_notes.cc` | `epochs-without-a-write-are-no-loss` |
| J115 | [A leaver did not count a draining server](bugs/bug-a-leaver-did-not-count-a-draining-server.md) | `shard/departure.cc`, `coordinator/decide/repair.cc` | `a-leaver-hands-over-to-a-server-that-is-draining` |
| J114 | [A disk's sweep repeated for ever](bugs/bug-a-sweep-of-the-disk-repeated-for-ever.md) | `disk/saver.cc` | `CatchesUpThoughOneRecordNearlyFillsTheBacklog` |
| J120 | [A drain never ended beside repairs](bugs/bug-a-drain-never-ended-beside-repairs.md) | `coordinator/balance/` | `a-drain-ends-beside-a-repair` |
| J118 | [A copy that had not begun kept its room](bugs/bug-a-copy-that-had-not-begun-kept-its-room.md) | `tablet/fill/fill_reservations.cc` | `a-copy-that-has-not-begun-gives-its-room-back` |
| J117 | [A step that made room waited for 5 s](bugs/bug-a-step-that-made-room-waited-for-its-grant.md) | the same | `a-step-that-makes-room-does-not-wait-for-its-grant` |
| C14 | [A busy client took its backlog for silence](bugs/bug-a-busy-client-took-its-backlog-for-silence.md); one cause | `client/net/reactor.cc` | `RepliesThatWaitedForABusyThreadAreNotLate` |
| J113 | [An empty copy was never freed](bugs/bug-an-empty-copy-was-never-freed.md) | `tablet/slots/slot_table.cc` | `AwaitTheirReleaseUnlessTheyWereNeverInstalled` |

The fix of C14 there sized a buffer by the number of connections ever dialled, so it grew for ever. Here it grows only when it is full.

Its expected failures for M3, M5, V7, F8, F10, H1, O1, O2, C3, C6 and C11 came over too, as did [two mends of tests that depended on luck](tests-that-depended-on-luck.md#a-stored-maps-ports).

## Left there

F14 has since been [brought over](bugs/bug-a-handover-waited-for-members-in-its-peers-reach.md), and so has [J116](bugs/bug-a-limpers-heir-held-requests-for-its-recruit.md), in part. Another way for F17 was [tried and undone](bugs/bug-an-overload-got-sound-members-replaced.md).

| id | bug | its fix there | its test there | why it was left |
|---|---|---|---|---|
| F17 | An overload that fills the links gets members replaced | `coordinator/watch/`; `full-links-are-not-broken.md` | `an-overload-of-many-links-changes-no-member` | Suspect: it changes the verdict on slow links, and the test of a capped link failed there more than once. It also makes five real cuts wait 30 s. |
| J116 | A limping owner's heir holds requests while it tries a recruit | `ReplaceLimpers` in `coordinator/decide/repair.cc` | `a-limping-owners-heir-serves-while-it-tries-a-recruit` | Suspect for the same test, since it adds an epoch to each replacement. |
| F15 | Two crashes in a restart wait for a disk to load | `cli/daemon/restart_donor.cc`; `a-donor-outlasts-a-restart.md` | `two-crashes-in-a-restart-lose-nothing` | It is a new design, in which the server pages itself out and forks. |
| F14 | A handover that seals one member takes 0.95 s | `TryDetours` in `tablet/handover/handover.cc` | `a-move-across-two-broken-links-waits-for-no-promise` | It changes sealing, beside speed work, and a member of format 6 would not pass a seal on. |
| M5 | A cluster that is filled amid a move sticks | taken out there too; `a-way-to-settle.md` | `the-halves-of-a-slot-meet-in-a-full-cluster` | Seeds of the campaign failed with it. |
| J122 | Pulls of many tiny chunks bring next to nothing | the same | none | It was taken out with that fix. |
| F4 | Answers are late on a slow link | taken out there too; `bugs/bug-answers-are-late-on-a-slow-link.md` has three causes | none | Only its description is left. |
| H1 | A hot key puts servers seconds behind | `shard/run_queue.cc`; `hot-keys.md` | `shard/multiplexer_test.cc` | Speed work. |
| J75 | TLS clients that hang up together hold up the shards | `SeeOff` in `node/server/handshaker.cc` | only a benchmark | Speed work with no test, and nothing bounds the queue of connections to close. |
| J121 | A request for metrics holds a shard up | `Post` in `io/loop/event_loop.cc` | `DoesNotWaitForAPosterThatHasLostItsCpu` | The test fails here, five times of five, but depends on the kernel's scheduling. With the fix a poster touches the loop after unlocking it. |
| J123 | The balancer begins too many copies at once | `GoGently` in `coordinator/balance/plan.cc` | `FillsFewServersAtATimeOnlyAmongRequests` | Speed work. |
| V10, O1 | A noisy network slows a move; a bulk load makes auctions late | `tablet/fill/link_window.cc`, `scheduler/`; `noise-is-not-a-queue.md`, `giving-way.md` | their unit tests | Speed work. |
| J124 | `gimbal bench` runs out of descriptors | `bench/run/run.cc` | `test_a_run_that_needs_too_many_open_files_says_so` | The refusal stops two benchmarks, which were rewritten there. |
| M13 | A tablet takes no writes in time, or a server passes its budget | none | seeds 500041, 500308 and 500390 of `swarm-collections-memory`, at a commit that is lost | It was not traced. |
| J119 | A filler goes 750 ms without a reservation | none | none | It was not traced. |

One seed failed in that work's last runs, and was mended there, but its number and cause were not recorded. Every fix of a seed that its journal names is in one of these tables.
Its rewritten rules for [the check from outside](../tools/promises/PROMISES.md) were left too, since they share their files with checks of the new features; `judging-from-outside.md` describes them.

Two of these bugs did not show on real processes, so they have no expected failure:

- **J121.** Four clients kept asking for metrics, while the HTTP threads shared a core with a busy loop at nice 10, at nice 19 or as idle tasks. With the shard on that core or off it, no `PING` took over 16 ms in six runs, against 7 ms without metrics.
- **J123.** Three empty servers of a third zone joined six that held 300 MB, on one machine. Up to four filled at once. 0.5% of the auctions were late meanwhile, and 0.6% before, in one run.
