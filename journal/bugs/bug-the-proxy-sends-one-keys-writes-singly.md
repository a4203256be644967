# The proxy sends one key's writes singly

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: scripts on different keys of one slot now go one at a time

`test_a_move_and_a_crash_in_it_show_no_error[target-silently]` failed in one of five runs of the review: four writes to one key waited behind a failover, and the last passed the proxy's timeout.
On a machine with a load average of about 180, the case `source+backup` had nine `UNCERTAIN` answers through the proxy after an outage of 1.2 s, which fits it.

The library may repeat any request in flight, so it gives them no order, and the proxy sent a connection's next write to a key only when the last had ended. Each then took a round trip from what the failover had left of the 1.8 s.

A slot's waiting commands now go as one transaction, a [run](../gathering-at-gateways.md#runs). That gives its writes one version, so it ends before a write to a key whose version it has shown: `SETV`s of one key still go singly.
The test is `test_a_pipeline_of_writes_to_one_key_takes_few_round_trips`.
