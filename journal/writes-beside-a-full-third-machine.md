# Writes beside a full third machine

Three machines ran two servers each, 56% full. One server crashed, and its neighbour could not hold all the data, so the repair put the copies of some tablets on the other two machines. Those tablets went on
acknowledging writes: 402 of 2,000 new keys were on only two machines. The status was not healthy, but a writer could not tell, and two more crashes would have lost writes made after the cluster knew.

| option | new writes | the old keys | |
|---|---|---|---|
| Leave it, with the alert | on two machines | three servers, two machines | An alert does not reach the writer. |
| Seat the full server anyway | on three machines until it fills up; then `OOM` for every tablet that it is in, which is all of them | two servers | The copy never completes, so the third machine has only fragments, which a recovery cannot serve. Two crashed *servers* then lose the old keys. The tablets never settle. |
| Seat it as a fourth member | the same | three servers | The same fragments, and a fourth copy of each write. |
| **Keep the placement, and refuse** | `OOM` in the tablets that did not fit | three servers, two machines | The other tablets keep their room to serve. |

We built only the last, and judged the others by reading. The coordinator marks such a tablet in the same map that puts it on two machines (`decide/third_machine`), and its owner admits only deletions, which are the way out.

The mark needs a third machine that is *up and full*. Refusing whenever copies share a machine would be simpler, and would need nothing in the map. But every tablet would then refuse writes from the moment that a rebooted machine
is back until its turn to be parted, and a broken link to a machine's last server would be an outage for as long as it lasted.

"Full" means no room below 90%, although parting may go to 98.8%. With the higher limit, a tablet that only just fits would take writes through the whole repair, which parting waits for.

**The cost.** A cluster of three machines that is over 45% full refuses some writes after one of a machine's two servers has crashed. Before, that happened only
[at about 49%](bugs/bug-parting-fills-a-machines-last-server.md). So does a cluster of two machines that is given a third which is too small, until that has enough servers or is drained with `--force`.

## Planned restarts

The first version also refused in a rolling restart, which is promised to fail no request. At 55% full, which the sizing guide allows, 1,274 of 9,800 writes got `OOM` while three servers were restarted in turn. The program before refused none of 9,950.

| option | |
|---|---|
| Keep refusing, and advise 45% | It breaks the promise for clusters that were sized by the old advice. |
| Have the server stay until its machine has room | No write is refused or lies on two machines, but the restart never ends. The operator's way out is a kill, which refuses. |
| **Take writes on two machines while the server is expected back** | A machine that is rebooted whole is treated so already. |

We built only the last. A server is expected back for ten minutes after it was last heard, and a new coordinator counts them afresh. In that window the crash of both other machines loses acknowledged writes,
as it loses those tablets' older keys. The status is not healthy, and no server is ready. A tablet that refused before the SIGTERM goes on refusing.
The coordinator goes by its note of draining servers, so one that was drained and then ended counts as restarting too, unless the drain was forced.

## Log members

Those ten minutes, and the time from a machine's return until a tablet's turn to be parted, still acknowledged writes on two machines. After a reboot, the crash of the other two lost 2,000 of 2,000.
So we built the third row of the first table after all, for just these cases. Its fragments are not useless, as we had thought: they are read while the slot is lost, and go to the salvage file.

| where the fourth member lives | |
|---|---|
| In `members`, for every planner to see | The tablet never settles, so a leaver never exits and the balancer never parts it. About twenty places would have to leave the member out. Judged by reading. |
| In a new field that servers read | A new format, and 0.2.0's servers would go on acknowledging on two machines. Judged by reading. |
| **Apart in the draft, and as a last stand-in in the recorded map** (`ledger/log_members`) | Planners and servers stay as they were. |

`KeepWritesOnThreeMachines` runs before each batch is recorded, and corrects the tablet instead of aborting, so no planner can break the rule or end a coordinator by it.
Servers take every member of a settled epoch for complete, so they are told that such an epoch has settled only by the next, which is proposed at once if donors wait.

A log member's records and tombstones are bounded by dropping it at 95% of its server's budget; the tablet then refuses. After a crash it refuses at once, as before, since nobody is expected back.
What a dropped log member had is then on two machines, like the tablet's older keys.

**What failed.** With the memory swarms forced onto three machines, one tablet used 3,675 epochs in 38 s. A donor had room for it, since it held most of it; seated as the log member it stopped reporting that copy, seemed full, and was dropped.
A seated donor is now judged only by the 95%, and a refusal lasts for at least a second.

**What is left.** If what remains of the third machine is smaller than the data, no placement puts all the older keys on three machines. Only refusing them beforehand could, which would halve what three machines of two servers hold, and guards against a third crash.
A machine that is cut off from both others counts as down, and the status says so. One broken link [does not count](a-hub-beside-a-broken-link.md).

**The cost.** A fourth copy of each write, and up to three more epochs for a tablet; neither was measured. A machine that returns takes part in every write at once, so its next fault holds up every tablet.
A rolling restart above 45% full now refuses writes if they bring the neighbour to 95%. A coordinator of 0.2.0 [reads such a tablet as a move](bugs/bug-an-old-standby-never-parted-a-fourth-member.md).

## Tests

The fixture `PlannedStop` and `tests/test_three_machines.py` cover restarts. For crashes, `TabletsRefuseWritesFromTheMapThatPutsThemOnTwoBesideAFullThird` and the story `no-write-lands-on-two-machines-beside-a-full-third` show it; the planted bug is `write.lands_on_two_machines`.
