# Operations are goals, and wait only for their own servers

**Problem.** In a large cluster some server is always slow. Among 105 machines with no fault, some tablet was under repair in 419 of 420 seconds, and a third of a move was dropped because its source limped.
At aa31933d a pause of half a second at any member ended a move. Any stand-in stopped the balancer for ten minutes, and any repair for as long as it copied. `gimbal restart` waited for every tablet of the cluster.

## A move

A move's record already had its range and its target. So the goal needed no new field: a slot has *strayed* if it is in no move and has another owner, and the move has ended when none has and no copy is missing.
`move/goal.cc` plans strays again, into the waves that they were in.

| option | verdict |
|---|---|
| The tablet stays in its move through the repair | Not built. Stand-ins, recalls and caps all go by a tablet's cause, and a repair must never wait for a move. |
| Wait until the repair has settled, and give the order again | It is the general case. Alone, it waits 18 s or more for a source that limps, and settling frees the target's partial copy. |
| Take every stray at once | A tablet under repair cannot be queued, so all waves would begin together, even in a pause. |
| **Take a stray from its repair when its wave is due, if the move's own members are fit and no copy is lost** | Chosen. Settling waits up to 3 s for a target that has a partial copy. |

The target is often the emptiest server, so it is also the likeliest stand-in. That it has a seat therefore does not show that a wave had begun.

A coordinator of 0.3.0 that takes over finds a running move with no tablets, and ends it as `overtaken`, as it would have at the fault. No record has changed.

## The balancer

A repair now holds up only the copies of its own servers, and no handover. Leaving out every server near a stand-in was not enough, since four limping servers touch half of sixty.
Instead the census counts a stand-in's seat for its absentee, so that neither seems uneven, and the work of their neighbours starts no step short of an overload.

## A restart

It looks at the tablets of the server that it has restarted and of the next, and passes over a server whose tablets lack a copy.
**Wrong at first:** a server that was only a stand-in counted too, and under steady noise every idle server is one. That restarted 1 of 5 in 90 s, as before.

The list of servers is still kept by the command, and only each one's restart by the coordinator. So an interrupted command restarts no more of them, which is what an operator who sees a bad upgrade wants.

## Figures

Real processes on four CPUs of a busy machine, one run each. Every 6 s another of 60 servers is slow for 5 s.

| | aa31933d | now |
|---|---|---|
| a hot server is relieved | not in 650 s | 2 s |
| 30 new servers are filled | not in 45 s | 23 s, with [few copies at a time](few-copies-at-a-time.md) |
| five servers are restarted | one in 90 s | 27 s; 26 s at aa31933d without noise |
| a backup stands still for 1 s in a move, among six servers | 14 to 17% of the slots arrive | all do |

In the simulator, `--cases noise --trace 1` prints these times in seconds, without noise and with it.

| | 200 servers | 1,000 servers |
|---|---|---|
| a move | 11.2; 11.0 | 8.0; 8.1 |
| five drains | 1.8; 1.5 | 2.3; 2.1 |
| twenty restarts | 27.4; 28.8 | 27.9; 27.6 |
| relief of a hot server | 4.4; 4.8 | 19.7; 8.8 |
| growth by half | 5.2; 5.3 | 14.2; 14.1 |

Those are of the first seed, before drains lost their waves and fourth members. The 1,000 took 14 minutes of CPU time and 8.5 GB; why their hot server took longer at rest is not traced.
Of four seeds among 200, the third failed: its move took 27.4 s. A backup of slots that had arrived was limping, and the move waited for it. [It no longer does](slowness-is-a-lack-of-capacity.md), and the four seeds pass.

The drains first took 8.1 s. A draining member ends its tablet's stand-ins, and the copy then waited 3 s for the absentee once more.

## Drains, and the default way

A draining shard took part in two copies at a time, which bounded the whole drain. Now only the members that stay are limited. A drained backup leaves the log at once, as on SIGTERM, so its tablet changes once instead of twice;
and a step whose new owner is complete has no waves. Every move now passes ownership first. Neither change has been timed on real processes.

## What was deleted

The balancer's wait for stand-ins, its calm for the whole cluster, its separate plan for drains beside repairs, and the refusal of `rebalance` in a repair; a move's checks for repeats and for slots that were undone.
Planning strays again took more lines than that.

## What is left

- A move whose target limps waits for it: 18 s or more. A short one can then take far more than twice its time.
- A fault still ends a cancel as `overtaken`, and a step of a drain or of the balancer loses its partial copy.
- A disrupted network, a scan, a server that has not been dialled yet and, for the evening out of data, a drain still hold up the whole balancer.

## The rules in 0.4.0

### Faults in a move

A move is a goal: the target is to own the range, with three complete copies. No fault that can be repaired ends it, nor does a change of coordinator. A repair takes the tablets that a fault touches, and the move then takes them back, in their waves.

| fault | the move |
|---|---|
| the source limps, or stalls and is back | goes on from the backups |
| a backup is away, or a server has crashed | leaves those tablets until it is back or they are repaired, and goes on with the others. To wait no longer for one in maintenance, end that |
| a backup limps | goes on, and gives that seat to its stand-in for good; slots that have arrived are not waited for |
| the target is down, limps, is cut off or is too full | waits for it, however long that takes; a new process with its name will do |
| the same slots are set back again | waits 1 s before the next attempt, then 2, and so on up to 64 s |

`gimbal move` and `gimbal status` say what it is waiting for, and so does `waits_for` in the API. The target keeps what it has copied if it is back within 3 s; of a longer absence it loses the unfinished wave.
While a repair has a tablet, `--max-rate` does not hold for it, and its bytes count for the repair.

### Cancelling

`gimbal cancel ID` sends the slots back to the servers that they came from, with every write made meanwhile, and returns when they have
three complete copies. It is safe at any moment, and is not slowed by `--max-rate`. Waves that have arrived are moved back; in a move of one wave, tablets that have arrived stay.
If a wave cannot go back, the command exits with 1 and names it. If an earlier member is gone, one of the move's own takes its place. A move that has copied everything simply ends as `done`.

Slots that have just changed their owner stay with it for 0.5 s, so that [a pipeline](../docs/clients.md#pipelines) that is being redirected keeps its order.

A move that is given again, say with another `--max-rate`, takes the unfinished slots over under a new id. Cancelling that one sends them back to
where they were before the first. Cancelling the first is refused meanwhile, with the id to cancel instead.
If an older coordinator has left no record of where a move came from, it cannot be cancelled, and the refusal says to send the slots back with `gimbal move`.

If a later move takes slots to another server, even ones that had arrived, the first ends as `overtaken`, and its command exits with 1. So it does if its target is drained before it has them all, or if `gimbal recover` or `gimbal accept-loss` is needed for its slots. Its other tablets go on, but not after a fault. Cancelling the first sends back only
what it still has, and is refused if that is nothing. Cancelling the later one sends its slots to where it found them, which may be the first one's target.

Tablets that a repair has taken stay where it puts them. A fault during a cancel ends the move as `overtaken`; giving the cancel again follows the rest back.
