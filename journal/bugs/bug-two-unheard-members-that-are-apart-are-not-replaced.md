# Two members that reached neither the coordinator nor each other were not replaced

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: pings and reports each have one more list, in format 4, which is empty unless somebody is silent. One of the two servers is declared down, and so loses its other tablets too

Two servers were cut off from the coordinator and from each other, while all other servers and the clients reached both. Their common tablets answered `UNCERTAIN` or `TRYAGAIN` for the whole 30 s.
Only those two knew of the broken link, and the coordinator heard neither. The third member had no complaint.

A ping now lists the servers that its sender calls silent. A shard that is pinged by two peers which name each other says so in its reports. If the coordinator hears neither of them, it counts one as accused,
and the usual rules and graces then take that one down. That is also what happens if only one end of a broken link is unheard.

Replacing a member of every tablet that has two unheard ones would have needed no new fields. It was not done, since a coordinator that is cut off from half of the servers would then move their data for nothing.

The story `two-unheard-members-are-apart` shows it.
