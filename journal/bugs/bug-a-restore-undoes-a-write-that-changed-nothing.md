# `restore --keep-newer` undoes a write that agreed with the stale copy

- Row: none
- State: open
- Found by: an independent model tester of the operator's tools
- Cost: none, since nothing was changed

After `accept-loss` a slot serves from an old disk. A client sends `SADD`, `SREM`, `ZADD`, `SETBIT` or `PERSIST`, which the stale value already satisfies, and is acknowledged.
The restore exits with 0 and reverses each: the added member is gone, and the persisted key expires again. If each write also changes something, all are kept.

Such a command writes no record, so the key keeps the old disk's version. `IsAsNew` in `src/command/data/slots.cc` then takes the backup's record for newer.

**No fix was tried.** It was found late, and any fix changes the path of ordinary writes. The following comes from reading the code.

- The restore cannot mend it alone: the write leaves no trace in the slot.
- So in a slot that was recovered, the first such write to a key from before the recovery must leave one. Writing the record again would do, but it changes the key's version, which aborts watches and fails `IFVERSION`.
- A hidden note like those of `collection/origin.h` would avoid that. Today a note can only make a key older, and `IsAsNew` does not read it for a key that is older than the saved one.
- Either way a command that needed no memory could get `OOM`, and each handler must tell "already so" from "refused". A failed `SET NX`, or a `ZADD GT` that lost to a stale score, must not protect the stale value.
- The whole stale collection would then be kept, as after any other write, and the backup's other members would stay out.

`tests/open/scripts/keep_newer_undoes_a_write_that_changed_nothing.py` shows it.
