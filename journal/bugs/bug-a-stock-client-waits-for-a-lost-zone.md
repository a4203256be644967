# A stock client waits out its own timeouts for a lost zone

- Row: J62
- State: open
- Found by: [three bad days](../a-bad-day.md)
- Cost: none

The loss of a zone gave outages of 2.2 to 4.1 s. That report gives only the longer of its two kinds of client, and its stock client waits 2 s for a silent server.

The cluster is back sooner. We cut the power of the zone that had the active coordinator and etcd's leader, on a network with delay and TLS. Writes through the proxy stopped for 1.19, 1.09 and 1.06 s, with 9, 12 and 24 servers, and none failed.
Beside the loss of only a zone's servers they stopped for 0.9 s, while redis-py 4.3 with a timeout of 2 s had not written again after 12 s. We did not run the bad day again with each kind of client alone.

No server can mend that: the client is waiting on a connection to a machine that has no power, and asks nobody else. The proxy avoids it, and it uses Gimbal's client.
`tests/open/scripts/stock_client_waits_out_its_timeout_for_a_lost_zone.py` shows it.
