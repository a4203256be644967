# A server that nobody could dial was given slots

- Row: H25
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: coordinators now dial each server once; where a firewall keeps them from under a third of the servers, those get no new tablets; `gimbal init` waits for the dials, which behind a firewall take 1.5 s for every 32 servers

A server whose `--host` did not resolve joined, since it dials everyone itself. The balancer gave it slots that no client could reach.

The active coordinator now dials each server's address until it has got through once. A server that has not answered for 1.5 s is shown as `unreachable`, moves to it are refused, and the balancer and repairs pass it over.
Older installations need not let coordinators reach servers, so nobody is blamed unless three servers have been reached, and over twice as many as have tablets and have not.

The tests are `Planning.AServerThatCannotBeDialledIsGivenNothingUntilItCan` and `test_a_server_that_announces_a_wrong_address_is_given_no_slots`.

At first a server that got tablets in its first 1.5 s kept them: after `gimbal init` one kept 3,280 slots, 126 of 600 reads failed, and the status said `healthy`. Now `gimbal init` waits until each server has been dialled,
does not count one that is unreachable, and names it if it gives up. A repair cannot wait. So a server whose host is new to the cluster, and which turns out to be unreachable, is taken out of its tablets as a limping one is.
The tests are `Planning.InitWaitsForTheAddressesToBeChecked` and `Planning.ANewcomerLosesWhatARepairGaveItBeforeItsDialFailed`.

What is left cannot be told from a firewall in front of the servers, which must not empty them. Nobody is blamed while fewer than three servers have been reached, so a wrong address among only three is not noticed.
A server that has tablets when a coordinator first hears it keeps them, [even a newcomer after a takeover](bug-a-newcomer-keeps-its-copies-after-a-takeover.md). And the check cannot tell what clients can reach. `tests/known/scripts/wrong_address_keeps_its_first_tablets.py` shows the first of these.
