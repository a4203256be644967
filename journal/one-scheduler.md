# One scheduler for a shard

**Problem.** How a shard spent its time was decided in five classes, three limits and four nested pickers of work. Each had been added for one incident, and three
of them kept their own estimate of load. The simulator ran none of them: it gave background work a slice in every turn, which is the policy that
[the journal had rejected](only-when-idle.md). Worst, shards polled only while a move was running. That made a move look better than the steady state,
and hid what it cost.

**What it is now.** `scheduler/scheduler` has no I/O, and the server and the simulator drive it through the same `Shard::FinishTurn`.

| question | before | now |
|---|---|---|
| How loaded is the shard? | `Busyness`, `BackgroundShare` and `HoldBack` each had an answer | the time spent on input, as a moving average and as the time since the last idle turn |
| Which background work is next? | four pickers, so that donating got an eighth of the slices when everything was busy | one list of tasks with shares, served by stride scheduling on measured time |
| When is output sent? | entries waited on a busy shard; replies waited after a backlog, or once for a pull | both wait only in a turn with input, on a shard that is two thirds busy |
| When does it poll? | for 3 ms after a message that had to do with a fill (`Vigil`) | for 3 ms after any request, its own or one that it serves for a peer |
| When must it not poll? | three levels of `Crowding`, which also slowed moves | while it keeps waiting for a CPU; slowing moves is [the flow controller's](one-flow-controller.md) job |

**Kept, because earlier entries earned them:** background work runs when the shard is idle, and the thresholds for gathering and for a contended CPU stay. A busy shard used to give the background a 64th of its time, or a sixteenth once it had not been idle for 50 ms.
It is now always a sixteenth, since the flow controller takes that away from bulk data when requests suffer. That change was not measured by itself.

**Polling by load was considered and not built.** An idle shard's pings come in bursts that look like load for a millisecond or two, so a rule by load needs a second, slower average. Asking
whether a request was served needs none.

**Requests are now timed from their arrival in the kernel** (`SO_TIMESTAMPNS`). We first meant to estimate the wait in the socket from the length of the previous turn, which costs nothing. But that
misses the two cases in which the figure matters most: a backlog that outlasts many turns, and a thread that is awake but has no CPU.

**What polling gives has hardly been measured.** In one run each on a quiet machine, under auctions at half of saturation, the busiest slots' steady p99 was 3.7 ms with `auto`, 5.3 ms with `off`, and 4.9 ms on 2cf2ea0. Other runs of `auto` gave 3.3 to 10 ms on other machines.
At that load a shard seldom sleeps anyway, so the gain should be sought at light loads.
