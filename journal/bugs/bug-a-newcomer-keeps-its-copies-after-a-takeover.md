# A new server with a wrong address kept its copies if the coordinator changed

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: one more note in etcd, `newcomers`, which a coordinator of format 3 ignores

A replacement with a wrong `--host` got copies from a repair that had no other choice, and then the coordinator was restarted. The server was shown as unreachable, but kept about 20 copies although sound servers had joined.
After two more crashes it owned 4,000 to 5,600 slots, and 60 to 88 of 300 reads failed. No data was lost, and the status was then not healthy.

Only [a server that is new to the cluster](bug-an-unreachable-server-was-given-slots.md) loses its copies for a failed dial, since a firewall must not empty the others.
`Addresses` kept the newcomers only in the active coordinator's memory, and never noted a server that was in the map already.

The newcomers that have never been reached are now recorded in etcd as they are admitted, and each term begins with that list.
One that is down stays on it for as long as it is in the map, so that a restart at the same wrong host is still a newcomer's.

`Planning.ANewcomerIsStillOneAfterATakeover` fails without the fix.
