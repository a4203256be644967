# Commands run optimistically

**Problem.** Every command must work on a key that has not arrived. Rocksteady's code gets this wrong command by command:
conditional writes take an unpulled key for absent, and deletes are refused. A table of which commands need the old value would
be one more place to be wrong, and the answer depends on options: `SET` does not, `SET ... KEEPTTL` does.

**Chosen** (commit 7edf149): a command runs against a `Transaction` that notes what it touched. If it read a key that is not here,
its writes and reply are thrown away, and it runs again after the pull. If it read a pending entry, its reply is held until that
commits. If it wrote nothing, it needs promises. `src/shard/executor.cc` applies these rules once, and no command knows that moves
exist. `ONCE` outcomes are ordinary records in a key space of their own, so they are pulled by the same path.

**A reply is computed early and held**, not computed again after the commit. On a hot key some entry is always pending, so a read at
a backup that waited for a quiet moment could wait for ever.

**Commit points are lazy.** Telling backups of each commit would add two messages to the four that a lone write costs. They learn it
from the next entry instead, and ask when a read is waiting. The price is one round trip on a backup's read of a key just written.

**Not built:** acknowledging a batch before indexing it, as Tailwind does. Indexing one record is a few cache misses, small beside
the two system calls around it, and a second queue would have to be drained before every read, seal and pull.
