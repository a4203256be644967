# DBSIZE lacked a key that had been read

- Row: none
- State: fixed
- Found by: a model that listed the promises; an independent model tester reproduced it
- Cost: while clients read from the backups, `DBSIZE` waits a round trip for each tablet with writes in flight, and for the replacement of a silent member; not measured

One backup's packets to the owner were lost for a moment. A client read a new key at the other backup, and `DBSIZE` at the owner then said 0.

The backups may show a guarded entry before the owner knows of its commit. Other counts wait for such entries, but the steps of `DBSIZE` run as writes, and missed that rule. They now follow it.

`story/dbsize-waits-for-guarded-entries` fails with `dbsize.passes_guarded_entries` planted.
