# A late key failed the rest of an MGET

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: not measured; a connection may now hold up to its 1 MiB in small replies

An `MGET` of one late key and 1,000 sound ones gave `TRYAGAIN` for 489 of those. The proxy's limit of 512 requests counted those that were answered and only waited for their turn, so it never asked for the rest.

It now counts the unanswered ones, for pipelines and split writes too. That alone would stop at a few thousand keys, where their places fill the connection's 1 MiB. So the answered keys at the end are then joined into one place.
The test is `test_a_late_key_does_not_make_those_behind_it_late`, with 10,000 keys.

## Behind the bounds

Behind 512 late keys, or 1 MiB of replies that wait for a late one, nothing more is asked for. When the late ones time out, the rest now gets [a grace](bug-the-proxys-timeout-began-anew.md#input-in-the-socket-j63), in which keys of the late tablets are refused without being asked for.
The test is `test_late_keys_of_an_mget_fail_no_sound_ones`. With a read deadline of a few milliseconds the grace is too short for many keys.
