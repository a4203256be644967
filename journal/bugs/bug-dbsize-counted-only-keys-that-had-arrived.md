# DBSIZE counted only the keys that had arrived in a move

- Row: W8
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a server's own `DBSIZE` waits, and then answers `TRYAGAIN`, for as long as one of the slots that it owns is filling

With no fault and no write, `DBSIZE` gave 476 for 20,000 keys while a move filled the new owner, at the servers and through the proxy.
`CountKeysToEndOfTablet` added up the records of copies that were incomplete. The documents admitted it, and a test asserted it.

A count now needs every slot that it covers to be complete, as a scan does. Otherwise it waits for a slot that is missing. If that
slot is lost the answer is `CLUSTERDOWN`, and if it takes too long, `TRYAGAIN` with the reason.

That alone would leave no count for the length of a slow move. So `SLOTCOUNT` is now an ordinary read, which Gimbal's client and the
proxy send to a member that is complete. A backup cannot know which of its pending entries have been acknowledged, so it
[counts them all and waits for their commit](bug-slot-commands-missed-earlier-writes.md). A stock client's `DBSIZE` at the filling owner
is still refused: to pass it on to a backup would need a new message between servers.

The story `a-count-waits-for-a-filling-slot` and `test_dbsize_is_right_or_refused_in_slots_that_are_filling` fail without the fix.
