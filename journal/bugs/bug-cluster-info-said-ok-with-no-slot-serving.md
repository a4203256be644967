# `CLUSTER INFO` said ok while no slot could serve

- Row: W19
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: A client that insists on `cluster_state:ok` does not connect while no slot serves.

With two servers left every tablet was unavailable, but `CLUSTER INFO` said `cluster_state:ok` and counted most slots as ok. It called a tablet ok if its owner was live.

A tablet now counts only if all its members are live, a member of each earlier epoch that it has to ask is live, and a live server has its data. The state is `fail` if no slot counts. It stays `ok` while
any does, since some clients would otherwise not connect to the rest. The answer goes by the server's map, so it does not show a silence that has had no verdict yet.

`MapRepliesTest.InfoCountsOnlyTheSlotsThatCanServe` was seen to fail without the fix. `SlotsWithNoLiveMemberStayCovered` had asserted the wrong count, 100 slots ok on the one server left, and now expects none.
