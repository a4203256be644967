# After a long cut

**Problem.** A recorder written apart from the project broke no promise at 2598842, but remarked that one move had taken 8 s instead of 0.4. Its target had just come back from six seconds of hearing nothing.
The 8 s led to three bugs, and the last two broke promises.

## A patience that outlasted the cut

We cut a filling server off for 6 s, healed the cut, and moved a third of the slots to it. A move that began at once was quick; one that began 0.3 s later mostly was not. Three such clusters of seven servers shared one machine, under load:

| | moves | median | over 3 s | longest |
|---|---|---|---|---|
| the wait for a pull doubles at every time-out (2598842) | 21 | 3.2 s | 12 | 13.7 s |
| only if a probe has been answered meanwhile (b9fd8c2) | 21 | 1.3 s | 2 | 5.0 s |
| again (787afb7) | 21 | 0.8 s | 3 | 7.5 s |
| b9fd8c2, with only two clusters on the machine | 14 | 0.16 s | 0 | 1.6 s |

The wait doubles, up to 5 s, so that a pull on a slow link is not given up for ever. In a cut it doubled just the same. The last pull that was lost then held the whole window, which the pacer had rightly shrunk, for seconds after
the cut had ended, and with it every later fill, repairs too. The pacer's probes already tell a slow link from a dead one.

**A wrong guess:** we first blamed bulk connections left half open by the cut. Logging showed that they had closed in time.
The two longest moves were also slow for some 8 s after that pull had timed out. We did not find why. In the one slow move that we traced after the cure, the server was [resting](crowded-machines.md), as it should on so full a machine.

## CLUSTERDOWN after one fault

The very run that showed that cure failed: four reads got `CLUSTERDOWN`, with only one server cut off. That server had been replaced, and the slot had since moved on, so that all the donors it knew of had freed their copies.
When the cut healed its pull, now prompt, was answered before the map came. Three refusals look just like three losses.

To say that a slot is lost shows state, so it is a read, and [reads need promises](reads-outlast-a-silent-member.md#leases-which-the-code-calls-promises). That path had been put before the check. A member that holds them is in the current epoch, whose donors cannot have been freed.

| rule | |
|---|---|
| promises from all the other members, as for a value | A real loss that leaves fewer than three servers would answer `TRYAGAIN` for ever, and tell the operator nothing. |
| **from all that its map does not call down** | Kept. To be fooled, it needs a map with one member down but not yet replaced, while it and the third are cut off together. A model reviewer showed that this can be within two faults at a time; we have not seen it, and the cost is a refusal. |

The bug was older than the cure, which only made it likelier. The simulator had not met it in 100,000 seeds: it needs a slot to leave all three of its servers within one cut, and then a pull to beat the map.

## CLUSTERDOWN after the loss had ended

Whoever reviewed that fix read on, and found that only the bulk sweep cleared a slot's mark of loss. A donor that returns starts no new epoch. So a slot that a priority pull could have served refused requests until the sweep came to it, which
in a capped move of 20 GB is a long time. Our story of returning donors had one slot, and the judges excuse `CLUSTERDOWN` from a third loss until the cluster has settled, so none could see it.

Now any holder that comes back clears a fill's marks, and the sweep sets them again where they are still true. Three donors of a capped move were paused for 3 s:

| | `CLUSTERDOWN` replies | the last, after they had woken |
|---|---|---|
| b9fd8c2 | 27,602 | 26.1 s |
| 787afb7 | 493 | 0.02 s |

The price is that a holder with nothing useful also clears them, and for a while a real loss answers `TRYAGAIN` and is missing from `gimbal status`. That has [since been mended](bugs/bug-a-useless-holder-hid-a-loss.md).

Each of the three bugs now has a story, and a planted switch that the story catches. **The lesson** is that a check which passes may still have something to say: all three came from following up one slow move.

## A loss is a fact about the map

The rule that was kept above still trusted an old map in two places. A filler could be fooled as the table says. And any server whose map called all of a tablet's members down went on answering `CLUSTERDOWN` for as long as it was
cut off, however soon the members came back; the story `an-old-map-shows-no-loss` showed that. Promises cannot help there, since that server is no member.

So both now use one rule. Before a shard reports a loss it asks the coordinators whether its map is current. The active one answers with its version and the age of its last successful write to etcd, so a deposed coordinator can confirm nothing
recent. The shard asks only while requests meet a loss. The price is that a real loss answers `TRYAGAIN` while no coordinator is active, and that the first request waits up to one beat of the coordinator.

`DBSIZE` had read the shard's counters with no check at all. It is now a procedure with one step for each tablet, and each step is an ordinary read.
