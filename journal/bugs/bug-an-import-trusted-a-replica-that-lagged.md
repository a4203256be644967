# An import trusted a replica that lagged

- Row: none
- State: fixed
- Found by: an independent model tester of disks and tools
- Cost: an import from a replica must reach its primary too, with the same login; it no longer waits for a ping

The writers had stopped, and the replica was seconds behind on a slow link. The import exited with 0 and lacked about 7,300 of 8,000 keys. It took any growth of the replica's offset for proof that nothing older was on its way.

Waiting for a growth of just one ping was rejected, since that ping may itself be old. Nothing at a replica shows what is still on the wire.
So the import asks the primary, or the top of a chain, for its offset, checks that both have one history, and waits until the replica has come that far.

The tests are `test_an_import_waits_until_a_replica_has_caught_up` and `test_a_replica_whose_primary_cannot_be_asked_is_refused`.
The test of a silent link had a replica that lacked nothing, which is now rightly taken. It now holds a write back.
