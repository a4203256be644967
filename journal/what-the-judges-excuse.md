# What the judges excuse

Several judges gained an excuse after a failing run (J88 to J93). Each was held against the promise that it judges. It was taken out, narrowed to a known issue, or kept for the reason below.
Rows are those of [the list of promises](../tools/promises/PROMISES.md).

## Taken out or narrowed

| | it excused | now | runs with the stricter judge |
|---|---|---|---|
| J88 | Any expiry of a key that lived through a step of a clock. | Nothing. No scenario makes half of the clocks wrong, which is J7. | `clock-expiry` and `clock-steps` passed, once each. |
| J90 | A salvage that lacked a collection, or its elements. | A salvage must have each collection that a write changed, and each element that the write set and a copy has. | 4,000 seeds of `swarm-of-disasters` with few slots. None failed for this, but [4 of about 5,500 with all slots did](bugs/bug-a-salvage-leaves-out-some-elements.md). With one element of each large collection left out by hand, 2 of 400 failed. |
| J92 | What donors hold, in every memory swarm with faults. | Only in a run whose clients filled the cluster amid a move to new backups. That is how M5 comes about. | 2,430 seeds of the five memory swarms passed. |
| J93 | `CLUSTERDOWN` at any time of a run that had a storm, and in all of `swarm-planned-restarts`. | Only from a storm's third fault until 2 s after its end. A storm that loses messages counts from its start. No case may get it in its last reading of the keys. | Those 2,430 passed, as did 400 with restarts and disks, and 2,750 with a storm in every round. The latest `CLUSTERDOWN` came 0.15 s after its storm. |
| row 99 | After two crashes in a restart: `CLUSTERDOWN` and outages until the cluster had healed, and every pipeline of the proxy. | No `CLUSTERDOWN`. The tablets of all three may wait until the restarted server is back (F15), and so may a pipeline that has one of their keys. | `absences` and `absences-wide` passed once, and `absences-machines` twice. |

Three first attempts asked too much.

- The judge of salvages demanded every element of a write whose own key some copy had. Seed 167 failed: a filling copy had pulled that key, and no copy had the page.
- The check from outside ended the crashes' fault when the restarted server was back, and so blamed the cluster for calling the two dead servers down.
- It also demanded service from then on when four servers of six were still dead. Row 24 needs three.

The window for `CLUSTERDOWN` counts faults, and does not ask which slots they concern. So it would still miss one for a sound slot in a storm. `swarm-of-losses` and `swarm-of-restarts` lose every copy on purpose, and keep the excuse until their last reading.

## Kept

| | it excuses | why that is no more than the promise allows |
|---|---|---|
| J88 | Outages, and the proxy's giving up, while a server limps or is overloaded. | Rows 22 and 37 promise an answer within 2 s then, if only a refusal, and row 46 that the limper loses its tablets. Both are judged. Service within 2 s is promised after crashes and silences, and is judged for one that strikes meanwhile. |
| J89 | A loss in a power cut, if every member's disk had an alarm from the write until the cut. | Row 59 needs one disk without an alarm. The rest is [J10](bugs/bug-a-power-cut-behind-three-alarms-loses-more.md), which the judge now names. `swarm-of-power-cuts-strict` excuses nothing. |
| J90 | A whole copy from before an earlier recovery that is salvaged, and not served. | Row 89 asks for one or the other. For every other whole copy the judge asks more. |
| J90 | A refusal of `gimbal recover`, if the power fails within a second of an accepted loss and etcd is emptied. | The disks then have a gap, and nothing says that it was accepted. The command is documented to refuse a gap. |
| J92 | `OOM` for a write at a member with under a 64th of its memory left. | A full server refuses writes (row 48). Reads and deletions are still demanded, and a repair that cannot end may not be what filled it (row 30). |
| J92 | A cluster that heals only once data is deleted. | Repair is promised if there is room (row 40). Data is deleted only above the limit for writes, or above 90% while a server is missing. The promise gives no figure, so a repair that should fit above 90% is not judged. |

## Still looser

**J91.** On real processes CI lets five cuts in a row lose 5 s of writes. That is the bound at which `gimbal recover` refuses (row 96), and it holds on a machine of any speed. The second of row 59 does not, so it would fail CI on a stalled one.
The `exhaustive` case with 1 s passed six times of six, on a machine with two to three runnable threads for each core. In CI the second is held by `swarm-of-power-cuts-strict` and `swarm-of-disasters`.

One of the 4,000 seeds, 493, failed a rule that was not changed: `gimbal recover` refused sound disks, in the words of [a known issue](bugs/bug-a-second-cut-revives-old-disk-failures.md). It was not traced further.
