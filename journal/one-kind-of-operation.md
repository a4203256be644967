# One kind of operation

**Problem.** Fifteen call sites in ten files wrote tablets, each with its own subset of the guards. Operators' moves had records, the balancer's steps shared the id 1,
and repairs had none. A move's state was partly the text of its `why`, and `rate_max = 1` meant "wait for the absent member". Each pair of causes needed a special
case, and two were missing: a capped move held up [a drain](bugs/bug-a-capped-move-holds-up-a-rebalance-and-a-drain.md) and [a leaver](bugs/bug-a-capped-move-keeps-a-leaver.md).

**Choice.** A tablet names its operation and that one's cause. `Operations::Write` is the only writer. It checks each successor against `decide/guards`, and from the
difference between the old tablet and the new it closes counts and tells a move that it was overtaken. Policies had to remember both before. It also keeps each operation's
tablets, so that following an operation looks at no others.

| option | why not |
|---|---|
| Keep each operation's tablets in its record | A wide failover would write thousands of ranges into a note before anything served. And a note can be recorded a batch later than its map. |
| One operation for each repaired tablet | Thousands of notes, at 100 to a transaction. All repairs share one operation while it lasts. |
| Policies give only members, and the writer makes the tablet | Only moves work so. A recovery's cuts, absentees and heirs each set other fields, so the writer would have had a case for each. It checks the result instead. |
| A drain takes the tablet from the capped move | The operator's move would end as overtaken, and lose what it had copied. Lifting the cap on those tablets serves both, and was already the rule for leavers. |
| A repair can be cancelled | It would leave two copies, and begin again in the next round. It is refused. |

A move that a later one sends elsewhere is now `overtaken` at once. It used to stay `running` until the later one had ended.

**Rounds.** The draft lists the tablets that are unsettled or have a member down, and settling, repair and recalls look only at those. While any link is broken, repair still looks at all.
A round repairs at most 2,048 tablets, so that the loss of a zone does not hold up the beats.

## The rules in 0.4.0

### Operations

Every change of members belongs to an *operation*, which has an id, a cause, a phase and progress. `gimbal status`, `GET /v1/operations`, the metrics and the dashboard show them.
They are recorded in etcd, so the next coordinator goes on with them.

| cause, highest priority first | there is one for | `pause`, `resume`, `cancel` |
|---|---|---|
| `recovery` | all tablets that go on after a loss | refused |
| `repair` | all tablets that have lost a member | refused |
| `departure` | all copies of servers that got SIGTERM | refused |
| `drain` | each drained server | yes; a cancel ends the drain, and sends back what has not arrived |
| `move` | each `gimbal move` | yes |
| `balancer` | each step | yes; after a cancel the balancer leaves those slots alone for ten minutes |

The first three take tablets from any operation below them, and an operator's move takes any tablet that serves. A drain and [a move](goals.md#faults-in-a-move) go on with those tablets afterwards. A tablet that a drain or a departure waits for
is finished at once, whatever the cap or the pause of its own operation. One function writes tablets (`Operations::Write`), and checks each change against `decide/guards`.

### Drains

**To grow,** start another server with the same `--coordinators`. It joins with no tablets, and the balancer moves some to it while the cluster serves.
With the balancer off, run `gimbal rebalance`, which lists the moves that it has made, and fails if they cannot begin for 10 s in which no repair advances.

**To shrink,** run `gimbal drain NAME`, and stop the server when that returns.

- A drain is refused if the data would not fit on the others below 90%, or while the server is being restarted. If that one will not come back, run `gimbal maintenance NAME --end` first.
- If [etcd loses the map](../docs/operations.md#etcd-has-lost-its-data) meanwhile, the command exits with 1. Keep the server, and drain it again when the map is back.
- One that would make copies share a machine is refused without `--force`. If that only comes about later, it waits for room, or to be repeated with `--force`.
- It is [an operation](#operations), which `gimbal pause` and `gimbal resume` take. Moves and other drains of the server's slots are finished first, whatever their cap or pause.
- It lasts until `gimbal drain NAME --cancel`, or until the server is stopped with SIGTERM or has been down for an hour. After a crash or `gimbal shutdown` the server comes back draining.
