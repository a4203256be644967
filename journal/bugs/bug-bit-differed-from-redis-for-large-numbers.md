# `bit` differed from Redis's for large numbers

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: a script's results for such numbers differ from 0.2.0's; the changelog says how to keep those

The usual FNV-1a in Lua, `bit.tobit(x * 16777619)`, gave another hash than in Redis for 100 of 100 strings. A script that buckets by it chose other keys after an import.

`BitsArgument` took an exact remainder. Redis's library adds 2^52 + 2^51 and takes the low word of the sum, which is the same only below 2^51. Its manual leaves the rest undefined, but scripts rely on it. Now ours adds too.

A line in the manual would have spared 0.2.0's users a change, but scripts are promised to run as in Redis, and `x % 2^32` gives the old result exactly.

The test is a line of `tests/commands/scripts.txt`, which `test_scripts_and_their_commands_reply_as_in_redis` compares with a real Redis.
