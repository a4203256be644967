# A server that nobody could dial was given slots

- Row: H25
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: coordinators now dial each server once; where a firewall keeps them from under a third of the servers, those get no new tablets and own none; `gimbal init` waits for the dials, which behind a firewall take 1.5 s for every 32 servers; each dial is a peer's handshake, with TLS if that is on

A server whose `--host` did not resolve joined, since it dials everyone itself. The balancer gave it slots that no client could reach.

The active coordinator now dials each server's address until it has got through once. A server that has not answered for 1.5 s is shown as `unreachable`, moves to it are refused, and the balancer and repairs pass it over.
Older installations need not let coordinators reach servers, so nobody is blamed unless three servers have been reached, and over twice as many as have tablets and have not.

The tests are `Planning.AServerThatCannotBeDialledIsGivenNothingUntilItCan` and `test_a_server_that_announces_a_wrong_address_is_given_no_slots`.

At first a server that got tablets in its first 1.5 s kept them: after `gimbal init` one kept 3,280 slots, 126 of 600 reads failed, and the status said `healthy`. Now `gimbal init` waits until each server has been dialled,
does not count one that is unreachable, and names it if it gives up. A repair cannot wait. So a server whose host is new to the cluster, and which turns out to be unreachable, is taken out of its tablets as a limping one is.
The tests are `Planning.InitWaitsForTheAddressesToBeChecked` and `Planning.ANewcomerLosesWhatARepairGaveItBeforeItsDialFailed`.

A newcomer [stays one after a takeover](bug-a-newcomer-keeps-its-copies-after-a-takeover.md). Any other server that is unreachable may only be behind a firewall, and keeps its copies.
But clients need only the owner, so it now passes the ownership of its tablets to their backups, which copies nothing, and gets it back if it is reached. That takes two dials in a row that fail while it is heard, since one may have begun during a cut.
That also mends a wrong address among only three servers, which was not noticed at all. `gimbal init` counts that server, since there is no other. It is then shown as unreachable, and is only a backup.
The tests are `Planning.AServerThatWasOnceReachedKeepsItsCopiesAfterATakeoverButOwnsNone` and `Planning.TheThirdOfThreeServersOwnsNothingIfItCannotBeDialled`.
A tester found that a pause of 0.5 s gave such a server its slots back for 3 s, because a silence cleared its count of failures. A count that has reached two now stays (`Planning.ABlipGivesAnUnreachableServerNoSlotsBack`).

A `--host` that is another name for a second server's host used to pass, since the dial reached that server. Now a dial does not count if it led to the same address and port as another server's, unless its own server has tablets.
So if neither has any, neither is believed until one has stopped or its name leads elsewhere, as with [two that announce one address](bug-several-wrong-addresses-passed-for-a-firewall.md).
The tests are `TwoNames.NeitherIsBelievedUntilTheOtherHasGone` and `test_a_server_whose_host_is_another_name_for_a_second_servers_is_given_no_slots`.
`tests/known/test_operations.py` has the script that first showed it as a test. That now accepts that `gimbal init` refuses five servers and names the wrong one, and then asks for three. Its reads and its verdict are unchanged.
At first [a stale name blamed a sound server for good](bug-a-stale-name-blamed-a-sound-server.md).

That still passed a second address of a machine whose server listens on all of them, and a server that a repair had given tablets before the check. So the dial now shakes hands as a peer does, and names the process that it means.
No other answers that, 0.2.0 included. The comparison of places is gone, and a sound server is believed whoever else's name leads to it.
The tests are `test_a_server_that_announces_a_second_address_of_a_peer_gets_no_slots` and `TwoNames.OneThatAlreadyHasTabletsIsNoticed`, which were expected failures, and `TwoNames.OnlyTheOneThatAnswersIsBelieved`, which replaces the first test above.

**What is left.** If a third or more of the servers cannot be dialled, that cannot be told from a firewall, and nobody is blamed. `Planning.AThirdOfTheServersWithWrongAddressesAreExpectedToFailToBeNoticed` shows it.
The check cannot tell what clients can reach.
