# A stalled pipeline goes on behind its refusal

- Row: none
- State: open, and no server can mend it
- Found by: the model developer of the stops, by reading
- Cost: none

If a client stalls for 0.3 s between two commands of a pipeline whose first part was refused, the rest runs, and the library's repeat comes after it. `test_a_refusal_stops_the_rest_of_a_pipeline_whose_client_stalls` shows it.

## Why there is no fix

Take two clients. Each sends `GET k`, which gets `TRYAGAIN`, and after a time T sends `SET k`.

- The first has stalled in its pipeline, and has read no reply. It will repeat the `GET`, so the `SET` must be refused.
- The second has read the error and given it to its caller, who has gone on. Nothing will be repeated, so the `SET` must be served, or one refusal costs the connection its key for good.

The server gets the same bytes at the same times. TCP acknowledges the reply in both, since it does so when the kernel has it, and RESP has no mark for the end of a pipeline. So any rule fails one of them, for every T.
A longer pause only moves the limit, and past about 0.35 s redis-py has given up repeating. Closing the connection does stop the rest, but libraries then resend what was applied, which is worse.

Only the client can say what belongs together, by `MULTI` or a script.
