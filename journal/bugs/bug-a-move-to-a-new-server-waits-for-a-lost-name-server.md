# A move to a new server waits for a lost name server

- Row: none
- State: open
- Found by: an independent model tester of the core
- Cost: none yet

A machine was lost that had the first of two name servers. A new server then joined, and the balancer made it an owner. Through the proxy, writes to its slots got `UNCERTAIN` for up to 5.1 s, in four runs of four. Nothing was lost.
0.2.0 passed three runs of three; why was not traced.

By reading, `src/client/routing/slot_routes.cc` opens a server only once it is in a route, and then waits for the whole first look-up. Servers [look up every name in the map beforehand](bug-a-lost-name-server-held-up-a-failover.md), and the client does not.
No fix has been tried; the one to try is to do the same in the proxy.

Expected failure: `tests/open/scripts/move_to_a_new_server_waits_for_a_lost_name_server.py`.
