# Comparing copies under writes

## The problem

A bug of 0.2.0 could leave one copy without some writes, and nothing heals that. A rolling upgrade makes each copy an owner or a donor in turn.
An independent model tester saw 11 and 12 acknowledged writes go from all three copies so. The documented search was a shell script over `GIMBAL DIGEST`, for which every writer had to stop. An operator could simply leave it out.

The comparison must work while the servers are still of 0.3.0, so it can use only what those answer.

## Options

| option | verdict |
|---|---|
| The coordinator compares before it promotes a copy | A failover would wait for it. Servers of 0.3.0 have no message for it either. |
| Digests alone | A slot that is written all the time may never show three equal ones. A key that has expired on a stale copy makes them differ, though no client can tell. |
| Read every record from every copy | It is exact, but sends three times the data through one program. |
| Digests first, and records only where those keep differing | Chosen. |

Three equal digests settle a slot, whenever they were taken. The members are asked at the same moment, up to six times. What is left is read by `GIMBAL SALVAGE`, twice, a second apart.
A write reaches every copy and has a new version. So a key differs truly only if each copy has the same state of it in both readings, and those states differ. Only a fingerprint of each suspect key is kept in between.

`gimbal restart` takes it for the beginning of an upgrade when no running server that has copies has its own version. So it compares once, and needs no record of having done so.
It fails if it cannot compare, as without the servers' password: a warning would leave the default unsafe.

## Numbers

Four servers of 0.3.0 with one thread each and 8 million keys of 32 bytes, with the load, on four cores of a busy machine. One run each; none reported a difference.

| writes a second | `gimbal compare` |
|---|---|
| 0 | 1.5 s |
| 19,000 | 2.0 s |
| 78,000 | 3.3 s |

It takes one tablet at a time, so as to hold few requests up. Its time grows with the keys; it has not been run on a large cluster, and its cost to the requests' latency was not measured.

## What is left

A signal cannot be refused. So an upgrade by SIGTERM or SIGUSR2, as under Kubernetes, compares nothing unless the operator runs `gimbal compare` first.
