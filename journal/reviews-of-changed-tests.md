# Reviews of changed tests

A test may be replaced only by one as strict. A model that wrote none of these changes read each since 1d9a083b, against the promises. It ran nothing.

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

6ab8e4f9 took ruby-redis out of `test_a_scan_fails_if_a_primary_leaves_meanwhile`, together with the fix that it tested. That case is an expected failure again. Nobody else has read that change.
