# Short timeouts kept a stale map

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a client whose writes time out asks for the map up to 50 times a second, as one whose writes are late already did

With a timeout or a read deadline of 20 ms or less, one silent server cost 10 to 15 s of writes. Only a request that had waited for 20 ms made the client load the map, and these never lived so long.

A write that times out unanswered now does so too, and so does a read whose server has been silent for 20 ms. The test is `RequestsWithAShortTimeoutLeadToTheNextMap` in `src/client/maps_test.cc`.
