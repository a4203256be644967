# A server that returned after an accepted loss made the copies differ

- Row: W2
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: if the first owner after a loss leaves the tablet before it has passed a slot on, the command must be run again; pulls have one more field

A lost member woke while the tablet was being refilled. The owner had given some slots up, the backups filled those from the server that woke, and the tablet settled with different copies.

Nothing kept a filler from a copy that predates the loss. Taking the lost servers out of the lineage would not be enough: one that returns can be recruited as a member, and then offers its old copy again.
So the rule is about copies. Every member but the decider says in its pulls that only copies installed since the loss count. The decider asks only the servers that were live when the loss was accepted.
The lost servers stay in the lineage, so if the command is run again, those that are back by then are used.

Nobody inherits the decider's role, since a successor might choose otherwise after clients have read. Moves, drains and the replacement of a limping or full member therefore wait until the decider is complete,
and the repair of a broken link keeps it if it can.

`story/a-donor-that-returns-after-a-loss-fills-no-backup` and `story/a-recovery-that-loses-its-decider-is-run-again` were seen to fail with `loss.backups_pull_from_before_it` planted, as were 25 of 100
seeds of `swarm-of-losses`. `story/a-donor-that-returns-after-a-loss-stays-given-up` fails with `loss.decider_asks_whoever_returns`.
