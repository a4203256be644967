# A move between two shards of a server stopped reads beside a silent member

- Row: none
- State: fixed
- Found by: a model reviewer, and then an independent model tester
- Cost: 64 KiB for each server

A backup fell silent just as a rebalance moved slots between their owner's shards. Reads of those slots waited for about 0.5 s.

A new owner seals nobody until all its members answer, so the old epoch went on. But `SlotDirectory` followed the proposal, and sent the requests to the shard that had nothing yet.
It now prefers the shard that is an installed and unsealed member, and goes by the map only when there is none.

`ServingTest.AShardAnswersUntilTheSiblingThatIsToOwnItsSlotsHasSealedIt` fails without the fix.
