# A trickle of late answers hid a broken link

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: a link whose round trip exceeds 400 ms stays silent once it has been called so

A link with a full queue delivers a few old answers to pings. Each ended the peer's silence, though it was too old to renew a promise. So no link was called
broken, and the tablet stayed out of service for more than 2 s.

Only an answer that can renew a promise now ends a silence. The story `a-trickle-of-late-answers-hides-no-broken-link` fails without this.

The bug was found, and the fix first written, in 67cd2af, which did not land.
