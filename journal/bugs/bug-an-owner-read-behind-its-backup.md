# An owner read behind its backup

- Row: none
- State: fixed
- Found by: a model's review of the design, and an independent model tester of replication
- Cost: none

With no fault, a client read a value at a backup, and then the one before at the owner. Other clients were writing values of 1 MiB to the owner's other tablets.

The owner answered a `CommitQuery` with what the backups had acknowledged. A turn applies only about 2 MiB, so that commit could wait for later turns, in which the owner read past the entry.

`Replica::Everywhere()` is now one function for both roles, made of what the member has applied or been told. It cannot see the acknowledgements. What an owner is told can be news only for guarded entries, which it does not read past.

`story/an-owner-tells-only-what-it-has-applied` fails with `owner.tells_of_a_commit_that_is_only_due` planted.
