# Gathering at gateways

An auction's cost is its packets. A gateway lets many auctions share them, but its clients inherit whatever it does badly.

## Runs

The library may repeat any request, so it gives those in flight no order. One connection's commands for a slot must keep theirs.

| option | |
|---|---|
| One at a time | It was so for each key: 2,000 `INCR`s took 2,000 round trips. |
| Each write names the outcome that must come before it | Reads and failed writes leave no outcome, and servers of 0.3.0 could not do it. Not built. |
| **One `TRANSACT` for all that wait** | One round trip and one outcome for up to 128. |

A transaction's writes share a version, so a run ends before a write to a key whose version it has shown, and takes no script. That was not enough: the simulator's judge failed 11 of 760 runs,
since two `INCR`s had raised a version by one, which leaves no version for the first. With `INTURN` the owner now logs a filler for each further write. Servers of 0.3.0 cannot, so there a run has one write.

A run that is refused as a whole is halved.
If its outcome cannot be learnt, the reads before its last write are `UNCERTAIN` too, since a repeat might see the writes behind them.

## Tracks

At 25,000 writes a second for each server, three copies of 75 s are 5.6 M outcomes on each. The gateway has had nearly every answer within milliseconds.

Telling the slot which outcomes to delete would add a tombstone to each write, and still need a fence against late attempts. Instead a write takes the lowest *track* that is free in its slot,
and its outcome overwrites the track's last. The number in that record is the fence. Sixty gateways then leave 49,000 records on each server for each track that is in use.

There is no moment at which a whole cluster changes its format, so the mark of a track is a syntax error to 0.3.0. An old server can thus never run such a write a second time,
and a client uses tracks only when all its servers know them.
