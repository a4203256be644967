# The proxy passed on its own NOAUTH

- Row: none
- State: fixed
- Found by: an independent model tester of access rights
- Cost: not measured; such a request waits for a new connection, at least 50 ms

An operator changed the line of the proxy's login, and reloaded the servers. They answered each of its connections with `NOAUTH` and closed it, as documented. The library gave that as the request's result, so users of the proxy saw it.

After a login that was accepted, `NOAUTH` now ends the connection, and the request counts as not sent. It is repeated after a new login. If that fails, the request gets the login's error, as before. A script cannot forge that code.
The tests are `ALoginThatAServerHasEndedIsMadeAgain`, `AWriteWhoseUserIsGoneIsRefusedAndNotInDoubt` and `test_a_change_to_its_own_login_does_not_reach_its_clients`.
