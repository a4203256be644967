# FLUSHALL, SCAN and DBSIZE passed over slots that were down

- Row: W6
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: while a tablet has no live member, `SCAN`, `DBSIZE` and `FLUSHALL` fail at the node that is shown as its primary

While a tablet's three members were away, `FLUSHALL` got `OK` from every primary, and the tablet's keys came back later. `SCAN` ended
without them and `DBSIZE` left them out. The map replies name the first live member as a tablet's primary, or else the node that is asked,
"which will say what is wrong". But the sweeps went by the owner in the map, which was dead, and so no node visited those slots.

The sweeps now cover the slots that the node's own map replies give it (`AnswersFor`). Their steps there are routed like any request,
so they wait for a failover or get `CLUSTERDOWN`.

Later, all nodes came to [name the same primary](../sweeps-cover-lost-slots.md) for such a tablet. The story `sweeps-do-not-pass-over-a-lost-slot` fails without the fix.
