# An address covers the slots that it has lately lost

**Problem.** A stock client sends `SCAN` or `FLUSHALL` to one primary after another. A slot that goes from B to A, after A's turn and before B's, is missed. We first had B
[fail such a sweep](bugs/bug-sweeps-missed-slots-that-moved.md). But no request says which sweep it belongs to, so B had to guess when it had warned everybody. It counted warnings by host and by
connection, tagged its cursors, and left a note for its heir. Two sweeps from one host could still miss the slot, and a job with a new address for each try failed for good.

**Chosen: B does the slot's part, by asking its owner.** Nothing is used up, so any number of sweeps may overlap. We had rejected this because keys come twice. But `SCAN` allows that, and
a key that comes twice costs time, where the other choices cost a right answer. [The rules](#sweeps) are at the end. The options below were weighed by reasoning; only the chosen ones were built.

## Who remembers a loss

| option | |
|---|---|
| the node that lost the slots, with a flag in the new owner's seal | It misses the maps that it was paused through, and forgets all in a crash. The coordinator would have to keep the same list for its successor anyway. |
| a process that has just started covers every slot | No state, but after a rolling restart each of 480 shards would list the whole cluster. |
| **the map, by address** | Chosen. The coordinator sees every map that any client can have had. A successor needs no code of its own, even if the address has become a backup's, as it does with fewer threads. |

So a primary must be a function of the map. A node used to name itself for a tablet with no live member. Now all name the next tablet's primary.

Every loss is covered at first, and is dropped again when reports show that no sweep can have missed it. Deciding at once would be wrong: a scan may have reached A in the last 100 ms, before its report.
That is done in the change which records the new epoch's start. At first it had a change of its own, which put one more write to etcd into every failover.

## A node whose map is older than its client's

A client may have loaded the map in which A is the new primary and B is none, while A has not got that map. The restart race was one case of this. Refusing sweeps beside a predecessor of the same name would have closed only that case.
So a sweep's first request at a node now waits for one round trip to the coordinator. If that is silent for 100 ms, up to 16 other servers are asked, one shard of each, and all must have no newer map.
That fallback is not a proof: a shard that was not asked could have a newer map, which the coordinator sent just before it fell silent and which pings have not spread in those 100 ms.
To ask every shard would take 480 connections from each. To refuse would stop all scans whenever etcd is down.

## What a passed-on FLUSHALL deletes

| option | |
|---|---|
| the versions from before the move | Our first plan, and wrong. A hash that gets one field after the move has a newer version, and keeps all its old fields through a round of `OK`s. |
| the versions from before a first round trip | The same for any key that is changed more often than that, however often it is repeated. |
| **everything, under a lease** | Chosen. B reads A's monotonic clock, and lets A delete for 200 ms from that reading. B replies only when every lease is over, and A runs a request once. |

So `FLUSHALL` at B alone can delete keys that are now A's. At a primary that takes an arbitrary share of the keys in any case. But an operator may drain B onto a new server, and then flush B to clear it out.
An address with no slots therefore passes a flush on only to an owner that was itself flushed in the last minute, and otherwise says `UNCERTAIN`.

## The cost

A loss is kept until sweeps of its kind have rested for an hour. A cluster that is scanned every few minutes for months, and rebalanced, never forgets one, so each scan lists more keys twice.
We did not refuse scans past some bound: the refusal would have to last an hour too. `CLUSTERSCAN` and the proxy list each key once, and do not count as such scans.

## What no server can mend

- **A sum of `DBSIZE`s.** A client asks A, the slot moves, and it asks B. Or a monitor asks A, the slot moves, and a client asks B and then A. B gets the same bytes at the same times, and the right answers differ by the slot.
  Unlike a key that is listed twice, a key that is counted twice is wrong. Valkey 9.1 misses the slot too.
- **A sweep that rests for over an hour.** Its next request looks like the first of a new sweep. Any finite time has such a sweep, and with none every node ends up listing every key.
- **A sweep that spans the loss of etcd and of every server's memory.** Nothing is left that knows of the earlier maps.
- **A lone `FLUSHALL` at B that spares the slots which B has lost** (J17). A client flushes A, the slot moves to A, and it flushes B: the slot must be emptied. Or the first was the end of an earlier round, and the second is meant for B alone. Every server gets the same bytes.
  B could fail both, but then flushes would fail after moves with no fault.

## Forgetting while scans go on

J55 has a bound that is not built. Call the scans of a node that began before a loss its first generation, and those that begin within an hour of one generation's last request the next. A sweep visits each primary once, so after as many generations as there are primaries, none that began before the loss is left.
That needs the start of its scan in each cursor, and the oldest such start in each report.

## Checked by

`sim/stories/sweep_stories.cc` has a story for each rule, and they catch the ten planted bugs `sweep.*`, `coverage.*` and `flush.*`; an eleventh is in `sweeps-do-not-pass-over-a-lost-slot`.
The simulator's scanner loads a map and scans every primary, and goes on through restarts. It excuses no missing key. `swarm-of-sweeps` also flushes, beside a key that is appended to all the time.

## The rules in 0.4.0

### Sweeps

A stock client sends `SCAN` or `FLUSHALL` to each primary of its map in turn. A tablet's **primary** is the server of its first live member, or else the next tablet's primary.

- When an address stops being a slot's primary, the same change of the map **must** say that it **covers** the slot. Whichever process has that address sweeps the slot, by asking its owner.
- The coordinator ends that when the new epoch starts if no node has been swept for an hour, and the new primary has been one for that long. It **must** first have a report of that map from every shard of the new primary, and for scans
  of the old one. Otherwise it ends when sweeps of that kind have rested for an hour.
- A node **must** not begin its part until it has every map that was published when the request came. It asks the coordinator, or else every other server.
  A shard **must** not go on with a scan by an older map than another shard of its server has swept by.
- An owner deletes for another shard only under a lease of 200 ms, from an earlier reading of its own monotonic clock, and **must** run each request once. That node **must** not reply while a lease lasts.
- An address that has no slots **must** pass a flush on only to an owner that a client has flushed in the last minute.

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

A key whose slot changes hands meanwhile is not missed: a node also scans and flushes the slots that it has lately lost, by asking their owners. That holds
through moves, failovers and restarts, for any number of clients at once. These are its limits, of which the first three and the last are [known issues](../docs/known-issues.md#a-command-does-something-other-than-it-says):

- **Do not rest for over an hour**, counting from when the client loaded its map. Begin again after a recovery that also lost etcd.
- **A scan may list a key twice**, if its slot moved within an hour of some scan, to a new primary, or in a failover. That lasts until no node has been scanned for an hour.
  To keep it rare the balancer waits for a scan, until 10 s after its last request and for up to ten minutes.
- **`FLUSHALL` at one primary may also empty slots that it has lost**, if they moved within an hour of some flush or to a new primary. It never deletes a write that is made after its reply.
  A node that has no slots left says `UNCERTAIN` instead, unless their new owners have just been flushed too.
- **A scan by node-redis 5 or later fails** with `ERR invalid cursor` if a primary comes or goes meanwhile; begin again.
- **A sum of `DBSIZE`s** is off by a slot that moves between two of its counts. The proxy's `DBSIZE` is not.

While a tablet has no live member, the map names another tablet's primary for it. That node's `SCAN`, `DBSIZE` and `FLUSHALL` then fail with
`CLUSTERDOWN`, which `FLUSHALL` puts behind `UNCERTAIN`. A node answers `TRYAGAIN` if it has no map, or can reach neither a coordinator nor all the other servers.

A replica owns nothing, so asking every node meets no more keys. After `READONLY` a replica refuses `SCAN` and `DBSIZE`, since
the client would take its answer for its primaries'. So GLIDE's `scan()`, and ruby-redis's `scan` and `dbsize`, need a client that reads from primaries.
