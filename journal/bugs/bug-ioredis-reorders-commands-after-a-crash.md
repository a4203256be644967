# ioredis runs commands on a key in reverse after a crash

- Row: none
- State: open
- Found by: an independent model tester of the clients
- Cost: none yet

`SET` and `EXPIRE` were sent for 200 keys without awaiting the first, and their owner was killed before it read them. 62 to 91 keys ended with no expiry, and no error was raised. With `multi()` none did. 0.2.0 had 84.
The tester saw the same with GLIDE's single commands.

The library repeats each command of a closed connection by itself, at a random node, so one that goes round by `MOVED` is overtaken. The guard of [a pipeline's order](../a-pipeline-stops-at-its-first-refusal.md) cannot help, since the only server that knew the order is dead. No fix has been tried.

Expected failure: `tests/open/scripts/ioredis_reorders_commands_after_a_crash.py`.
