# A server took a certificate that no client accepts

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a server whose certificate does not name its `--host` no longer starts

A server took a certificate for another host, at a start or a reload, or one from another authority at a reload. Peers check no names and keep their open links, so the status stayed healthy while no new client could reach its slots.

A server now shakes hands with itself as a client would. A reload that fails this changes nothing, and a wrong name stops the start. With a wrong authority a new server could never join, and says so. Coordinators and proxies are not checked.

`test_a_server_takes_no_certificate_that_its_clients_would_refuse` fails without the fix.
