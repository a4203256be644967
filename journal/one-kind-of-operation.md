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
