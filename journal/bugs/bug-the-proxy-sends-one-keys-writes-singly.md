# The proxy sends one key's writes singly

- Row: none
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

`test_a_move_and_a_crash_in_it_show_no_error[target-silently]` failed in one of five runs of the review: four writes to one key waited behind a failover, and the last passed the proxy's timeout.
The cause is still there. On a machine with a load average of about 180, the case `source+backup` had nine `UNCERTAIN` answers through the proxy after an outage of 1.2 s, which fits it.

The library may repeat any request in flight, so it gives them no order, and the proxy sends a connection's next write to a key only when the last has ended. Each then takes a round trip from what the failover has left of the 1.8 s.
No answer is wrong. Merging such writes into a transaction would give them one version between them. A fix needs a way to tell the owner that a write must follow another, and that has not been tried.

`tests/known/test_clients.py::test_the_proxy_keeps_up_with_a_pipeline_of_writes_to_one_key` shows it.
