# Long messages go in pieces

## The problem

Pings shared one queue with log entries. With values of 1 MB on links of 200 Mbit/s, a ping waited behind several tablets' windows of
2 MiB, for longer than the 200 ms after which a peer is called silent. The coordinator re-formed tablets for broken links, and each
handover put more megabytes on the same links.

Reading the code showed two more faults of the same queue. An `Install` after a merge carries the pending entries of every part, and
could pass the 64 MiB that a peer accepts. And a connection was closed when 64 MiB were waiting, which a few tablets with large entries
can reach without any fault, and would reach again after dialling.

## Options

Only the last was built.

- **Count any bytes from a peer as an answer.** That shows one direction only, and promises still need their pongs in time.
- **A connection of their own for pings.** That doubles the connections, and the pings no longer test the one that entries use.
- **Let pings overtake on the same connection.** One entry can take longer than the timeout by itself, so long messages go in pieces of
  32 KiB. The kernel would hold megabytes of those, so `TCP_NOTSENT_LOWAT` keeps it to two pieces beyond what is in flight.

Pieces also lift the limit on a message. What remains is a limit of 1 GiB, and a `static_assert` that the largest merge is below it.
A short message on an idle connection is still encoded straight into the stream's buffer.

## What overtaking broke

The protocol repeats an `Install` or a `Seal` when a later ping has been answered, taking that as proof of a loss. Once pings overtake,
it would add a copy of a slow `Install` every 40 ms. So the queue drops a message while one with the same subject is waiting. A full
queue now drops new messages too, and the connection stays open for pings. The protocol already allows both losses.

## Measurements

Five servers on one busy machine, each peer port shaped to the rate, and 128 clients writing values of 1 MB for 20 s. The figure is how
often a tablet was re-formed for a broken link, in one run each.

| | 200 Mbit/s | 100 Mbit/s | 50 Mbit/s |
|---|---|---|---|
| pieces of 128 KiB, no limit in the kernel | 86 | | |
| pieces of 128 KiB | 0 | 12 | 79 |
| pieces of 32 KiB | 0 | 0 | 20 |

We feared the cost of small pieces on a fast link, and could not find it. On loopback, three servers spent 3.4 to 4.7 ms of CPU on a write
of 1 MB before the change, 4.1 to 4.5 ms with pieces of 128 KiB, and 3.5 to 3.7 ms with 32 KiB, in three runs each.

## Limits

A ping still waits behind what TCP has in flight. At 100 Mbit/s the shaper held up to 1 MB of that for one port, and the round trip was
up to 144 ms. At 50 Mbit/s links are still called broken under this load. A separate connection would wait in the same queue, so the
remedy would be to pace entries by the delay that they cause, as bulk data is paced.
