# A backup has each slot as of one version

A backup read each slot in steps of 32 KB, while writes went on between them. With transfers and `RENAME`s in one slot, and no fault, three backups of three restored to a state that never was:
the sum was wrong, 35 to 63 of 2,000 renamed keys were under no name, and 38 to 56 under two. A transaction stays within a slot, so a slot is the unit that must be whole.

## How a slot is read

| option | ends under heavy writes | memory | |
|---|---|---|---|
| Hold the slot's writes | yes | none | A slot of 150 MB takes 2 s to read, which is the whole limit on a request. |
| Read it, then read what has changed, until one step has the rest | only if reading outruns the writes | tombstones | It can follow a move, but a hot slot may never end. |
| Keep old values until the scan reaches them | yes | up to the slot's size | |
| **Set old values aside, and send them with the next step** | yes: each record goes once | what is written between two steps | |

We built only the last (`store/slot_snapshots`). Versions make it simple: the scan passes over newer records, and only a record that is as old as the snapshot is set aside, so no list of keys is needed.
The hook is where the store takes a record out of its counts. The first plan was to put it where a copy applies an entry, but that needs a second lookup, and would have to be repeated for each other way of changing a copy.

A snapshot belongs to the owner's copy, and not to an epoch. So it outlasts a change of backups and a split. With another owner the slot begins again, and the tool drops what it had,
which is why it keeps unfinished slots in a spool. A command may be run twice, so the owner keeps the latest step's reply, and the reader numbers its steps.

If the old values outgrow half of the server's free memory, the snapshot ends and the writes go on. Holding them instead would let a slow backup stall the cluster.

Servers of 256 MB held one slot, and `redis-benchmark` overwrote it as fast as it could. The servers, the benchmark and the backup shared three cores of a busy machine. Every backup ended:

| the slot | seconds at rest | under writes, three runs | writes a second |
|---|---|---|---|
| 150 MB in values of 1,000 bytes | 3.0 | 4.3, 2.6, 2.3 | 118,000 |
| 118 MB in values of 100 bytes | 3.5 | 9.3, 11.3, 14.0 | 210,000 |

Three things followed from it:

- The tool went round all 16,384 slots, a step of each at a time, so every snapshot would have been open for the whole backup. It now finishes a slot first.
- A slot that was still being copied held its request for over a second, and with it the round in which other snapshots are drained. It now answers `FILLING` at once, and is asked again at the end.
- A slot's records now follow each other in the file, so a restore would feed one shard at a time. It reads the file at 256 places by turns.

## Large collections

They were read after their slots, each with a cursor of its own, and one of over 200,000 elements that changed meanwhile was not even whole in itself. A server could list elements from a view of the snapshot,
but it would have to keep every old page until it came to that collection, and one changed score rewrites about a dozen pages. So a snapshot gives pages as it gives any record, and the tool makes parts of them when it has the whole slot.
It costs the transfer of both trees. The file has no pages, so their layout can change.

That also lets the tool see that a collection lacks a page before it writes any of it. One such collection used to fail the whole backup, with no name. It is now named and left out.

A part had the number of its load in the place of its version, so `--keep-newer` compared a key's version with a random number. A part now has both.

A restore that failed in mid-collection left the parts so far under their hidden key, for ten minutes and out of reach of a flush. With a hash of 24 MB restored over itself on servers of 32 MB, every write got `OOM` meanwhile.
The tool now ends its unfinished loads before it exits. It needs no new command, since a last part that has expired does that. One that is killed still leaves them to expire.

## The rules in 0.4.0

### A backup

It has each slot as it was at one moment, so it splits no transaction or script. Different slots are of different moments. It waits for slots that are still being copied to a new owner.

- While a slot is read, its owner keeps the old values of what is overwritten, in up to half of its free memory. If those do not fit, the backup begins the slot again, and fails the tenth time.
  Then raise `--max-rate`, or give the slot a server with more room.
- A collection that has lost pages is named and left out; the file is written, and the exit code is 1.
- The file is written as `FILE.partial-XXXXXX`, which only you can read, and is renamed once it is whole. A backup that is killed leaves that file for you to remove.
  The same folder also needs room for the slots that are being read, up to eight for each shard.

### How writes are applied once

A restore or an import applies each write once, by sending it under `ONCE`. The outcomes take memory for 75 s, and get a quarter of what the fullest
server has free. Beyond that, and after an `OOM`, it goes on without names, and stops at any such write whose outcome is unknown; `--max-rate` keeps it within that share.
After an `OOM` it waits up to two minutes for its outcomes to make room.

Every write of these tools has a deadline of about 5 s on
its server's clock. If a connection fails, or an error stops them, they wait that out, so that nothing which they gave up on arrives after they have finished.
