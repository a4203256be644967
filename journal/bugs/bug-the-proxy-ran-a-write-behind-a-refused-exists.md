# The proxy ran a write behind a refused EXISTS

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: a command on any key of such a read waits for all its parts; 48 bytes a key meanwhile

`EXISTS a b` spanned slots, and got `TRYAGAIN` for a's. The `SET b` behind it ran, so the repeat counted `b`. `TOUCH` did the same.

Order and stops were kept for each part, but a client repeats the whole. Now one more place follows the parts of a read, with all their keys. Later commands on those wait for it, and it widens a part's stop to all of them.

A split write needs none: if a part has run it is `UNCERTAIN`, which no library repeats. An `MGET` has its errors inside its reply.

The test is `test_nothing_on_its_keys_runs_behind_a_read_that_was_refused_in_part`.
