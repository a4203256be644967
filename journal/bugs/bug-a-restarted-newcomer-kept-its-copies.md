# A new server with a wrong address kept its copies if it was restarted

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

A replacement with a wrong `--host` got copies from a repair, and was restarted unchanged. It kept its copies, and after two later crashes it owned slots that no client could reach.

A server that cannot be dialled loses its copies only if its host is new to the cluster, and the host of its own dead incarnation counted as known. Servers that have never been reached no longer count for that.

`Planning.ANewcomerThatRestartsWithItsWrongAddressIsStillOne` fails without the fix.
