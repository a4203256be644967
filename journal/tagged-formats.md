# Tagged fields, and one upgrade that stops the cluster

## The problem

The codec could add a field only at the very end of a message or stored value, and a format had to work beside the one before. So changes
were bent to fit. A tablet's recovery travelled in a list beside the tablets, a cancelled move was stored as an overtaken one with a
flag, seven kinds of disk record posed as the record of a clean stop, and 25 files had cases for older peers. Yet 60206d1 refused the
etcd of a cluster that 2cf2ea0 had stopped cleanly, since their numbers were two apart, though it could have read every byte.

## The encoding

| option | verdict |
|---|---|
| Protocol Buffers, with generated classes | Not built. Every struct would exist twice, with a copy between them, and decoded messages could not point into the input. |
| A length before each struct | Not built. Structs could grow at any depth, but no field could ever go, and zeros would stay eight bytes long. |
| protozero under the existing field lists | **Chosen.** No struct changed, views stay views, and the bytes are Protocol Buffers' wire format. |

A field's number is its place in `GIMBAL_FIELDS`, so nobody keeps a second list, and `kRetired` holds a place. The recorded formats in
`src/cli/formats` notice a list that was reordered. Entries, parts of bulk chunks, ids and handshakes are `GIMBAL_FIXED_FIELDS`, and sit
inside tagged messages as they were, so `Append` and `SlotChunk` can grow too.

Protocol Buffers leaves out zeros. That was rejected: several structs have defaults that are not zero, and a default would have become
part of the format. Every number is written, and an absent field keeps its default. A struct's `Valid()` runs for an absent field as well,
or a report without its server would have passed for one from server 0.

## Wrong guesses

- **The next numbers were 5 and 2.** 60206d1 accepts the number after its own. It would have taken a new peer's tagged bytes for its
  own layout, and a new data folder for a damaged one. So the numbers are 6 and 3, which it refuses with a clear message.
- **The migration would rewrite etcd.** A thousand notes and a snapshot in parts need many transactions, any of which can be the last.
  Instead each new value begins with its format and a magic number, and an old one is translated whenever it is read
  (`coordinator/ledger/migration.cc`). There is no state in between. The old layouts are frozen copies, so today's structs are free.
- **Refusing old peers was enough.** An operator who follows 0.1.0's rolling steps replaces the coordinators first. The new one would
  claim the head, which shuts the old ones out for good, and could then neither repair nor shut down the old servers. Without disks that
  is a trap. So it claims an older head only when that has stood still for 3 s and no old server has dialled for as long. A test then
  showed that servers which were never told its address do not dial it, so it also waits until it hears a server of its own format.
- **The version could simply rise.** The documented `find_package(GimbalClient 0.1)` would have refused 0.2.0, so the package now
  accepts any version of the same major number.

## What was run

`tests/stored` has nine samples, from 2cf2ea0, 3e19b13 and 60206d1: stopped cleanly, crashed, and crashed in a move. Each opens with
every value and version, and again after a restart with both formats in it. `upgrade_from_release.py` ran with the real 60206d1: the
upgrade, the way back, a rolling upgrade that is refused and undone, both routes for a cluster without disks, and the old client library
through a move and a crash. With 20,000 records on a crowded machine the outage was 4.0 s, of which 3 s are the wait above.

## Format 8

0.4.0 works beside 0.3.0 only, so what served running programs of 0.1.0 and 0.2.0 went: the shutdown of a cluster of 0.1.0 by a new program, the flush
that scans plainly, and log members stored as moves for a standby of 0.2.0. Reading the last stays, since 0.3.0 wrote it. The guard that keeps a new
coordinator from displacing an older cluster stays too.

CI no longer builds those two versions, so seven scripts of open bugs went with them. Three were about the upgrade from 0.1.0, and their issues are no
longer listed; the changelog of 0.2.0 has its steps. The issues of the other four are still listed. `tests/test_upgrade_from_release.py` rolls from the real 0.3.0.
