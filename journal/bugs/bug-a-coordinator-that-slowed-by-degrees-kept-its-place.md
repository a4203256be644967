# A coordinator that slowed down by degrees kept its place

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: an etcd that slows down by degrees costs two or three takeovers, as a sudden slowdown does; when etcd was slow for every coordinator, a tester saw 5 to 8 claims before the elections settled

The [longer wait for a slow coordinator](bug-quick-reads-hid-slow-writes.md) brought this in. Only the active coordinator's writes to etcd were slowed, step by step, to 1.4 s. No standby took over, and a server's crash then cost 3.1 to 3.3 s.

The gaps between a holder's beats raised the standbys' wait, with no evidence that a successor would be as slow. Now they only keep it from falling, and only takeovers raise it.

`Leadership.AHolderThatSlowsDownByDegreesIsTakenOver` fails without the fix.
