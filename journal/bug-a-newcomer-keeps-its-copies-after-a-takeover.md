# A new server with a wrong address keeps its copies if the coordinator changes

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

A replacement with a wrong `--host` got copies from a repair that had no other choice, and then the coordinator was restarted. The server was shown as unreachable, but kept about 20 copies although sound servers had joined.
After two more crashes it owned 4,000 to 5,600 slots, and 60 to 88 of 300 reads failed. No data was lost, and the status was then not healthy.

Only [a server that is new to the cluster](bug-an-unreachable-server-was-given-slots.md) loses its copies for a failed dial, since a firewall must not empty the others.
`Addresses` keeps the newcomers only in the active coordinator's memory, and never notes a server that is in the map already.

No fix has been tried. One would be to keep in etcd the newcomers that have never been reached.

`tests/known/scripts/newcomer_keeps_its_copies_after_a_takeover.py` shows it.
