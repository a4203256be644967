# A server at a new address owned slots, and was ready, before its name followed

- Row: none
- State: fixed
- Found by: an independent model tester of networks
- Cost: a rolling update waits for the name service at each server; a server that is shown as `unreachable` is never ready

A server crashed, and came back with its disk at a new address, while its name gave the old one for 10 s more. It was made an owner again, where no client could reach it, and writes stopped for 3 s.
In a rolling update such servers said that they were ready. Once three were like that, the failed dials passed for a firewall, they got tablets, and writes failed.

Both took "not yet known to be unreachable" for "reachable". The server's own links work, since it dials its peers.

- An owner gets its tablets back only once a dial has reached that process, and a failover prefers such a member. If no dial has reached anybody, a firewall is assumed, as before.
  The seat of a backup is still given back at once, since waiting would cost a whole copy.
- The balancer begins no round while a server awaits that verdict. Without this the rolling update still failed 47 writes: the balancer turned to the empty server after 1.2 s, and the dial failed after 1.5.
- `MapChecked` says whether the coordinator still doubts the asker's address, and a server is not ready until it has heard that it does not. The doubt ends with a dial that gets through, or with two failures that are put down to a firewall.
  A coordinator of 0.2.0 doubts nobody. We did not let the server try its own name, which behind a NAT may never work.

`Planning.AServerThatIsBackOwnsNothingUntilADialHasReachedIt`, `Planning.TheBalancerGivesAServerNothingUntilADialHasReachedIt` and `test_a_server_that_cannot_be_reached_is_not_ready` show the fixes. In the first script the gap is now 0.4 s. In the second, with names that lag by 10 s, no write fails (one run each).

If a third of the servers come back at new addresses at once, they still [pass for a firewall](bug-an-unreachable-server-was-given-slots.md), and the balancer may give them slots.
