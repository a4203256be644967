# Promises that had shrunk

**Problem.** An independent model read the documents of 0.2.0 against the specification and against those of 0.1.0. It found 14 places that promised less than the specification (S),
27 that promised less than 0.1.0 (N), and 19 contradictions (X). Many had come about in one way: a bug was met, and the sentence that it broke was given an exception.

**Choice.** Each is resolved towards the stronger promise, and each miss is a [known issue](../docs/known-issues.md). [promises.md](../docs/promises.md) states a row whole, and names its bugs in a column of their own, so that a fix deletes an id and changes no promise.
We first wrote the exceptions into the rows, as "this is missed if…". Those rows grew hard to read, and fell behind the list.

The outcomes are model-labelled, by reading the documents and the code:

- **fixed**: the program keeps the stronger promise.
- **bug**: the stronger promise is stated, and the ids name its misses.
- **worded**: the documents now agree, and no miss is known.
- **kept**: the narrower statement stands, for the reason given.

| | what 0.2.0's documents said | outcome |
|---|---|---|
| S1 | Three servers may be only two machines. | **fixed** for new writes, by [a log member](writes-beside-a-full-third-machine.md) and [a hub](a-hub-beside-a-broken-link.md). **bug** for older keys: J2 |
| S2 | Maintenance is one of the two crashes. | **kept**: the operator has stopped that server, so two crashes make three. `gimbal restart` and SIGTERM use up none |
| S3 | Without memory, older data stays at two copies. | **kept**: a third copy needs room, and the status foretells that. **bug** where there is some: J50, M2 |
| S4 | Reads need clock rates within 2%, and a clock that runs. | **bug**: J19, J20, J33 |
| S5 | A power cut loses the last second, and a majority that is given up may serve on. | **kept** for the second, which takes three crashes. **bug**: J6, J9, J10 |
| S6 | Resent writes, undated `ONCE`s and lost watches run twice or unguarded. | **bug**: J23, J22, J4 |
| S7 | A recovery can answer `UNCERTAIN`, `CLUSTERDOWN` or `OOM`. | **kept** for `UNCERTAIN`, the hint to repeat under the same `ONCE`, and for `CLUSTERDOWN` beyond two losses. **bug** for `OOM`: J2, M6 |
| S8 | The 2 s need etcd, a core, few silent machines and no congestion. | **bug**: J61, F7, F1. Three servers, and a `--grace-ms` that the operator has not raised, are **kept** |
| S9 | The 2 s are missed in eight more ways. | **fixed**: F14. **bug**: V1, F1, F2, F4, F5, F7, F15, D2, J62 |
| S10 | A move "aims to" keep 1.5. | **bug**: V5 |
| S11 | The one move of 20 GB missed it. | **bug**: J59. [Three moves of 10 GB](each-move-by-itself.md#the-series) have kept it since |
| S12 | No bound holds in a repair, or on a day of faults. | **bug**: V9, J66, J76 |
| S13 | Ownership passes in waves, and a small range is copied first. | **bug**: J67. Waves are **kept**, since [they keep the 1.5](moving-in-waves.md); `--ownership-first` passes it at once |
| S14 | The full size has not been run. | **bug**: J68 |
| N1 | The 1.5 holds for moves taken together. | **bug**: it is promised for each move; V5, J60 |
| N2 | Two crashes in a `gimbal restart` give `CLUSTERDOWN`. | **fixed**: they give a wait or `TRYAGAIN`. **bug** for its length: F15 |
| N3 | A stand-in copies nothing for 20 s or more. | **kept**: [the absent server keeps its copy](stand-ins.md), and every new write is on three |
| N4 | The 2 s need etcd's advised timeouts. | **bug**: J61 |
| N5 | Without etcd no crash is failed over, and a minority stops. | **bug**: J61, J51 |
| N6 | Losing two machines stops a tablet for 0.95 s, in place of 0.42. | **kept**: that is within the 2 s. The handover that passed them is **fixed** (F14) |
| N7 | Beside a full third machine tablets refuse writes, or write on two. | **fixed** for the writes on two. **bug** for the refusals: J2, M6 |
| N8 | The upgrade from 0.1.0 does not roll, and the way back loses writes. | **bug**: J78, J18 |
| N9 | An overloaded server leaves clients unread. | **bug**: O3 |
| N10 | Batching delays a write by 1.4 ms, and p99 is above 0.1.0's. | **bug**: J76. The batching is **kept**, as [a design](cheap-writes.md) |
| N11 | A small range is copied first, whatever its source's load. | **bug**: J67 |
| N12 | A repair has no least rate, in place of 48 MB/s for each shard. | **bug**, in the line on a move's 3%. It has no test |
| N13 | A repair that cannot fit makes no third copies. | **bug**: J50 |
| N14 | `FLUSHALL` empties lost slots, and a sweep may rest for only an hour. | **bug**: J17, J27, J55 |
| N15 | `WATCH` is refused from some libraries. | **kept**: [they lose it](watches-that-libraries-lose.md), and a refusal is better than a wrong answer |
| N16 | Jedis's pipelines and go-redis fail after a move or a crash. | **bug**: J53 |
| N17 | A replica may lack a slot, and relay the read. | **kept**: in Redis a primary has the same replicas for all its slots, and [libraries rely on that](one-node-for-each-server.md) |
| N18 | The proxy splits five commands by slot. | **kept**: all that 0.1.0 took is still atomic, and [programs need the split](the-proxy.md#commands-that-span-slots) |
| N19 | After a script's `ERR` its writes may stay. | **fixed**: such a reply begins with `APPLIED` |
| N20 | A hash keeps its order only within 2 KiB. | **kept**: Redis, too, keeps it only in small hashes |
| N21 | Most wall clocks must be right, and a step gives `UNCERTAIN`. | **bug**: J7, J8, C7, C11 |
| N22 | The 72 s for which an outcome is kept had gone. | **worded**: they are promised again. **bug** for later repeats: J22 |
| N23 | Writes above a gap are salvaged, and `gimbal recover` refuses sound disks. | **fixed** for the refusals that were known. The salvage is **kept**, since serving those writes tears transactions. **bug**: J24, J25, and a refusal after a second power cut |
| N24 | The README no longer said that a failover's time is independent of the data. | **bug**: it says so again; J65 is a suspected miss |
| N25 | Runs of 1,000 servers were no longer claimed. | **kept**: they were of earlier code. **bug**: J68 |
| N26 | A limp is a relapse only within a minute, in place of an hour. | **kept**: [a relapse now copies nothing](stand-ins.md), and a server still loses its tablets within 5 s |
| N27 | A backup fails if it falls behind ten times. | **kept**: 0.1.0's never failed because it was of no one moment, and [tore transactions](slot-snapshots.md) |
| X1 | An overload is refused, or left unread. | **bug**: `TRYAGAIN` is promised; O3 |
| X2 | `CLUSTERDOWN` comes only beyond two losses, or in a restart too. | as N2 |
| X3 | `ERR` means not applied, but not from a script. | as N19 |
| X4 | A server reads only neighbouring file formats, or all earlier ones. | **worded**: all earlier ones, and the next |
| X5 | The 2 s cover a zone, or fewer than ten servers. | **bug**: they cover a zone; F1, J62 |
| X6 | A move "must" or "should" keep 1.5. | **bug**: it must; V5 |
| X7 | Reads of keys that are being written outlast a silent owner, or wait. | **bug**: they must outlast it; J74 |
| X8 | A move shows only `MOVED`, or errors too. | **bug**: V6, V7, J73, M9. `NOSCRIPT` is **kept**, as in Redis |
| X9 | Two rows were not marked as missed. | **bug**: M12, F9 |
| X10 | No known bug answers wrongly, though the check had broken rows. | **worded**: the README says that some do |
| X11 | A scan of every primary finds each key once, or twice. | **bug**: once; J55 |
| X12 | `gimbal recover` refuses disks that are 5 s behind, or 2 to 5. | **worded**: always from 5 s, and at times from 2 |
| X13 | A power cut needs an operator, or none. | **worded**: one, unless the coordinators have `--auto-recover` |
| X14 | A server needs most servers, or half. | **worded**: half |
| X15 | Two servers of three cannot write, or cannot serve. | **worded**: they cannot serve, since a tablet needs three |
| X16 | Batching costs 1 ms, or 1.4. | **worded**: up to 1.4 |
| X17 | Only `CONFLICT` is a `ONCE` outcome, or other errors too; it is kept for 75 s, or 80. | **worded**: an error that came with a write is one too, and it is kept for 75 s |
| X18 | Every request is answered within 2 s, but not `WAITAOF` or `GIMBAL DIGEST`. | **kept** for `WAITAOF`, as in Redis. **bug** for `GIMBAL DIGEST` |
| X19 | Restart by SIGTERM, or by `gimbal restart`. | **worded**: [the manual](../docs/installing.md#restarting-a-server) says when to use which |
