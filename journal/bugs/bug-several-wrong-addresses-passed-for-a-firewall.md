# Several new servers with wrong addresses passed for a firewall

- Row: H25
- State: fixed
- Found by: an independent model tester
- Cost: if neither of two servers with one address has tablets, the one that is right gets none either until the other is mended

Two servers with wrong addresses joined four. A third of the dials failed, which the coordinator took for a firewall, so they were given slots that no client could reach.

Only servers that hold tablets now count as evidence of a firewall. `Planning.SeveralNewServersWithWrongAddressesAreAllBlamed` shows it.

A dial takes any TCP connection for proof, so a `--host` that was copied from another server with the same port passed. Now the coordinator also compares the addresses. Of two servers that are heard and announce the same one,
each that has no tablets is unreachable. If the other has tablets, that verdict outlasts it. `Planning.AServerThatAnnouncesAnothersAddressIsGivenNothingEvenWhenThatOneHasGone` shows it. Two spellings of one host are not noticed.

A second tester found that the first version of this blamed a restarted server on a machine behind a firewall, so that a rolling restart emptied that machine. A server is now never blamed if another on its host has tablets
(`Planning.ANewServerOnAMachineThatServesIsNotBlamed`).
