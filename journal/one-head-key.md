# One key elects the coordinator and fences it

**Problem.** A server and the active coordinator may crash together, and writes must be back within 2 s. etcd's leases
last at least 2 s, so its usual election is too slow. Calls to etcd are given up after about 100 ms, so a transaction
with an unknown outcome is routine, and it may be applied long after.

**Choice.** One key, the head, holds the term and a count of the term's transactions. Every transaction compares the
whole value and replaces it; an empty one is the heartbeat. So there is one mechanism for three things: a standby that
sees the same value for 500 ms claims it, a deposed coordinator's next write is refused, and a late copy of a write
finds its guard gone. After an unknown outcome the same transaction is sent again; if that is refused, reading the head
says whether the first one was applied.

No alternative was built. These were thought through and dropped:

- *Comparing only the term.* It fences a deposed coordinator, but not a coordinator's own late transaction.
- *Resuming a term after stepping down.* The next write could have the same count as a lost one and other contents, and
  reading the head could not tell them apart. A term is led once; a coordinator that comes back claims the next.
- *Stepping down on hearing no servers.* If the servers really are all down, the coordinators would pass the role round
  for ever. Instead the head carries how many servers its holder reaches, and a standby that hears more takes over.
- *Refusing all work when any server names another cluster.* One stray process on a reused port would then stop every
  failover. That refusal applies only while etcd has no tablets, which is how an emptied etcd looks.

Decisions are made on a draft of the map that ends with the term, so nothing is ever undone. The price is that
`gimbal status` at first showed the draft, and so could list members that the servers had not been told of. It now shows what is recorded (`Leadership.TheStatusShowsOnlyWhatIsRecorded`).

Standbys keep the servers' reports, so they can judge at once. In the unit tests' virtual time, with ideal servers,
a server that dies together with the coordinator is replaced within 0.8 s.

**Publishing.** Sending every change to every shard grows as the square of the cluster. Above 128 shards, only those
that a change concerns get it at once; the rest get all that they have missed, as one update, in answer to their next
report. That needed two changes elsewhere, both found by reading: such an update must apply to any version in between,
and a shard must wait two report intervals, not 80 ms, before it asks a peer for the whole map.

**Maps larger than a request.** etcd refuses a request of over 1.5 MiB; one of 1,535 KiB was taken and one of 1,537 KiB was not. A tablet
takes 84 bytes or more, and about twice that as a proposal, so one crash in a map of many thousands of tablets could make an update that
was refused for ever, by each coordinator in turn. Cutting it into several updates would have let servers see half a decision. Instead,
such a change is written as a snapshot, in parts of 512 KiB under keys that no loader looks at. Each part is an ordinary transaction on
the head, and took 30 to 47 ms on a busy machine. The last transaction names the parts and raises the map's version. Reading 1 to 6 MiB
back took 16 to 82 ms, too near the usual timeout, so that one read is given more time. The simulator's etcd has the same limits.

## The rules in 0.4.0

### Which coordinator is active

The active one rewrites a key in etcd every 100 ms. A standby takes over when that key has not changed for 500 ms, or
when it has heard more servers than the active one for as long. A few that have each fallen silent twice in 30 s do not count.

Where etcd is slow or the coordinators are busy, that wait grows, up to 4 s. It doubles when one takeover follows another within 8 s, stays above the gaps between beats, and shrinks again with each prompt beat.

If servers have seen a map that etcd does not have, the coordinator changes nothing and says so. But one that still has the newest map writes it back into an emptied or rolled-back etcd.
Once all the servers of its map have borne that map out, any other process that has a later one is taken for a server of a clone, and is not admitted.

No transaction exceeds etcd's default limits of 1.5 MiB and 128 operations. A larger map is written in parts, and counts only once the
last transaction has named them.
