# One meter for a request, one budget for a turn

[A turn had a limit](a-turn-has-a-limit.md), but only a few commands said what they cost. One read-only `EXEC` of `MGET`s kept a shard busy until it was declared
down. Now `Transaction` and `Reply` charge a meter for every step, and a run queue shares the shard among its connections.
