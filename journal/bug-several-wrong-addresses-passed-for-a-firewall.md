# Several new servers with wrong addresses passed for a firewall

- Row: H25
- State: partly fixed
- Found by: an independent tester
- Cost: none

Two servers with wrong addresses joined four. A third of the dials failed, which the coordinator took for a firewall, so they were given slots that no client could reach.

Only servers that hold tablets now count as evidence of a firewall. `Planning.SeveralNewServersWithWrongAddressesAreAllBlamed` shows it.

The check still takes any TCP connection for proof, so a `--host` that was copied from another server with the same port passes. `tests/known/scripts/wrong_addresses_are_still_given_slots.py` shows that with `HOW=copied`.

A second tester found that the first version of this blamed a restarted server on a machine behind a firewall, so that a rolling restart emptied that machine. A server is now never blamed if another on its host has tablets
(`Planning.ANewServerOnAMachineThatServesIsNotBlamed`).
