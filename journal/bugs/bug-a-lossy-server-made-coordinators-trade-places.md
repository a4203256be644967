# One server's packet loss made the coordinators depose each other

- Row: none
- State: fixed
- Found by: an independent model tester of networks
- Cost: for up to 30 s after a server's second silence, no standby takes over for its sake; a note is rewritten each second while a stand-in waits

One server of six lost 30% of its packets. Whichever coordinator missed it for 0.5 s was deposed, 10 to 18 times a minute, and each term began the stand-ins' 20 s anew, so tablets lacked their third copy for over a minute.

A standby no longer counts servers that it has itself missed twice in 30 s, if they are under half of those that it hears. A margin of one server was not taken: a coordinator that is cut off from just one must still give way.
And the seconds for which each absentee has been awaited are noted in etcd, so the next term counts on. The script then saw one takeover in its minute, and a wait of 20 s.

The tests are `Leadership.AServerThatEachHearsOnlyAtTimesDeposesNobody` and `Leadership.TheWaitOfAStandInGoesOnUnderTheNextCoordinator`.
The count of relapses, and the 30 s for servers to start after a shutdown, still begin again with a term.

`tests/open/scripts/takeovers_put_off_the_replacement_of_a_server.py` shows the second: with a new term every 15 s a server was still awaited after 63 s, and without it was replaced after 30.
