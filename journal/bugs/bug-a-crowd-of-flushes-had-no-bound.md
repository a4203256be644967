# A crowd of FLUSHALLs made each wait for all the others

- Row: none
- State: fixed
- Found by: CI, as a test that failed now and then; traced by an independent model tester of the proxy and the C++ client
- Cost: a `FLUSHALL` that arrives during another's sweep waits for that one to end

`test_every_command_at_its_largest_harms_nobody_else` sometimes said that the proxy "neither answered nor closed the connection" (J47). One of its exchanges
has 18 connections send 20 flushes each. Each flush swept all 16,384 slots by itself, on one shared connection, so a client's wait grew with the crowd: 62 s when starved, where 60 are allowed.
That this made CI fail is likely, and not proven.

Now a thread runs one sweep at a time (`gateway/shared_flush.h`), which answers every flush that was waiting when it began. It begins after each of them arrived and
ends before each is answered, so it is a right sweep for all. One deadline for a whole flush was rejected: a large cluster could then not be emptied.

`test_flushes_that_wait_together_share_a_sweep` counts scans: 40 flushes took 1,641 where one sweep takes 36, and now stay within four sweeps.
