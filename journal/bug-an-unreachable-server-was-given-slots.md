# A server that nobody could dial was given slots

- Row: H25
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: coordinators now dial each server once; where a firewall keeps them from under a third of the servers, those get no new tablets

A server whose `--host` did not resolve joined, since it dials everyone itself. The balancer gave it slots that no client could reach.

The active coordinator now dials each server's address until it has got through once. A server that has not answered for 1.5 s is shown as `unreachable`, moves to it are refused, and the balancer and repairs pass it over.
Older installations need not let coordinators reach servers, so nobody is blamed unless three servers have been reached, and over twice as many as have tablets and have not.

The check does not take tablets away, so a server that gets some in its first 1.5 s, from `gimbal init` or a repair, keeps them until it is restarted with the right address. It also cannot tell what clients can reach.
The tests are `Planning.AServerThatCannotBeDialledIsGivenNothingUntilItCan` and `test_a_server_that_announces_a_wrong_address_is_given_no_slots`.

`tests/known/scripts/wrong_address_keeps_its_first_tablets.py` shows what is left. The server was listed as `unreachable` and kept 3,280 slots, 126 of 600 reads failed, and the status said `healthy`.
