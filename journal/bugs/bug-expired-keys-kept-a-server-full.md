# Expired keys kept a server full

- Row: H15
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: every 3 s, a slot with any expired record has the descriptors of all its segments read in the background; not measured

A minute after four fifths of its memory had expired, an idle server still said `OOM`. The expirer left a slot for three seconds after any
slice that removed nothing. A slice is only two segments where the bounds on their expiry are out of date, as they are after a time to live
is renewed.

The expirer now stays with a slot until it has been through its log once, and then goes on to the next, whatever it has found.

`ExpiredKeysGoThoughManyRenewedOnesLieBeforeThem` in `src/shard/upkeep_test.cc` fails without the fix.

An independent model tester found another effect of the same cause. In a slot that got 6 MB/s of short-lived keys, the expirer never reached the
end of the log, and 57 MiB of live keys filled a server of 400 MiB. With the fix, that load reached 76 MiB in 150 s.
