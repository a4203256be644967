# Reads outlast a silent member

A silent machine stopped reads at the other members in two ways. A read needed a lease from every member, and those ended after 400 ms, though a verdict can take 700. And a backup could not
answer for a key with a pending write, which under Zipf is soon every hot key.

## Leases

A handover needs only one sealed member, so that two may crash. Two survivors therefore cannot vouch for each other for long: they may be the ones that are being replaced.

| option | |
|---|---|
| longer leases | Every failover waits them out. |
| the coordinator's lease stands in for the silent member's | Not built. A lost zone often takes the coordinator too, and its successor would have to wait as well. |
| **one of a reader's leases may be overdue** | Chosen. It needs no new message. |

A lease is fresh for 180 ms and overdue until 900. The silent member soon has two that are overdue, so a handover that seals both survivors waits only for the short term, which has ended before any verdict.
The survivors have one each. **The price: a handover that seals only one member waits 950 ms instead of 420**, unless witnesses say that the others have died.
In `swarm` seeds 1 to 500 the outages' median, 90th and 99th percentiles are 310, 920 and 1,170 ms; [they were](one-failure-detector.md) 420, 630 and 770.

A lease is a round trip old when it arrives, so on a slow link the holder asks for a longer term, up to the former 400 ms.

## Pending writes

An entry that every member has is committed, whoever knows it. So two backups that compare their logs can do without the owner, if the owner does not go on showing the old value.

| option | |
|---|---|
| the owner reads past an entry for 2 ms, and the backups wait that long | Sound in a model with perfect clocks, but not built. It is a lease of 2 ms, and the [guards against a frozen clock](a-clock-that-stood-still.md) see only 10 or 150 ms. |
| the owner never reads past an entry | No clock, but clients that read only from owners would wait for commits, and gain nothing. |
| **it does not while clients read from its backups** | Chosen. Each `Append` says which entries are guarded so. |

A read still waits for its entry's commit, which costs no message. Only after 1 ms does its member ask the others, or at once while the log stands still. This is a quorum read with a write-back:
the backup that answers notes what both have, and applies it only when a second member knows. `sim/model/silence.pml` finds a stale read in each of seven simpler rules.

**What was wrong.** The first version took every read with a key for a read of keys. `SLOTCOUNT` has one too, and passed its own connection's write in another slot; `a-count-sees-pending-writes` caught it.

**Left out.** A tablet with four members or a filling owner is not guarded, nor is any in the first 250 ms of an epoch. A key that has expired still needs every member. `DBSIZE` counts what the owner has committed, and may lack a write that a backup has shown and nobody has acknowledged.

## The client

It took a silent zone for an overload, since a third of the servers were late, and waited 200 ms. And on few servers two auctions strand more reads than [its budget](one-budget-for-repeats.md) holds. Now reads leave a server or zone
that has been silent for 3 ms at no cost, if no other server is late and the budget is not spent. In `crowd/surge` the servers got 374,109 messages in the surge, against 374,114 without that.

Among 60 servers some other server is often a little late, and each client still had to find each dead server for itself. So once three of a zone's servers have been silent for 3 ms, none there has answered meanwhile, and
no more are late elsewhere than on time, `routing/silent_zone` has the whole zone avoided, until it answers or for 1 s. In `story/a-crowd-leaves-a-silent-zone` that took the late auctions of a silence of 400 ms from 1.03% to none of 3,002.
Clients that read in their own zone had none late either way, so it does nothing for [the days at fixed rates](a-bad-day.md#two-days-at-fixed-rates).

## What it gains

`./dev bench silence --records 500K --seconds 14 --stall-every 7`: five servers, Zipf auctions at 200,000 keys a second, three runs in turn on a quiet machine. That load was not set to 70% of capacity.

| | dedfa34e | f6b1892c |
|---|---|---|
| a silent server: late auctions of Gimbal's client, of about 6,700 | 1,738; 1,078; 938 | 16; 52; 58 |
| its slowest read, ms | 402; 392; 400 | 15; 20; 21 |
| its slowest write, ms | 407; 412; 413 | 320; 319; 319 |
| its median auction before the silence, µs | 307; 322; 301 | 367; 340; 353 |
| the same before the stalls, µs | 319; 329; 291 | 325; 317; 307 |
| seven stalls: late auctions of Gimbal's client, of about 62,000 | 6,036; 5,699; 5,440 | 972; 44; 74 |
| the same of stock clients | 9,111; 8,420; 9,023 | 8,790; 7,971; 8,093 |

**The aim of no read over 10 ms is missed.** We take the rest for the handover, which holds requests and carries 300 ms of writes, but did not trace it. Nor did we trace the 972; a stall there comes just after a new epoch, which is not yet guarded.
A stock client waits for the silent server itself, so it gains nothing. What guards cost at saturation was not measured.

On a shared machine, one run each, `./dev bench bad-day --servers 12 --records 300K --rate 20K --unit 3 --no-disk`:

| % of auctions late: stock; Gimbal's client | d8710fe3 | with the servers' rules | and the client's |
|---|---|---|---|
| 3% loss to one zone | 19; 3.1 | 17; 0 | 18; 0.22 |
| a zone is lost | 30; 6.2 | 29; 2.6 | 28; 0.23 |

What binds stock clients is TCP's 200 ms on their own connections, and their own timeout of 2 s.

## Writes in 150 ms: not done

A slot has a million epochs. If each of its three machines stalls once a minute, that is 16 million stalls in ten years, and a failover with its way back takes two or three epochs. So at most one stall in forty may get a verdict,
and with stalls of 50 to 500 ms the verdict must take about 500. Now the second stall within ten minutes makes the network unsteady, so that the verdict takes 700 ms. Gimbal's client no longer pays for that in reads, unless two members stall together.
On a shared machine, 140 s in which each of five servers stalled every 10 s cost five epochs, no more than 14 s do, and 1.1% of auctions were late. The half hour was not run.

In a cluster that never stalls, 150 ms would need pings and reports three times as often, and would turn every hiccup of 100 ms into a failover. We left the verdict at 200 to 300 ms.

## The rules in 0.4.0

### Leases, which the code calls promises

- A member **must** hold a **promise** from every other member, checked after the value was read, on a clock that counts suspension. A promise is fresh for 180 ms from the asking,
  or up to 400 ms on a slow link, and then **overdue** until 900 ms. All but one **must** be fresh, so one silent member stops no read. The giver counts from its answer, and 20 and 50 ms more. A promise
  **must** be given only by a member that is installed and unsealed in that tablet and epoch. It gives none to a member
  that has stopped answering its pings. A backup whose promises have lapsed because another backup is silent sends reads to the owner, if that answers its pings.
- Any reply that commits nothing is a read: a `CONFLICT`, a failed `NX`, a `DEL` of nothing. (`OOM` needs the promises too: it says that
  no earlier attempt was applied.) If it saw a pending entry it
  **must** wait for that entry to commit. Outcomes of `ONCE` requests, conflicts too, are records, and so are logged.
- A member **must** not read past a pending entry that another may have seen commit, unless it has [asked](#reads-that-wait-too-long). So an owner passes only those that it ordered itself and does not guard,
  also of an earlier epoch if it has been the owner since.
- Expiry is a deletion that the owner logs; "absent" **must** not rest on a wall clock alone. A backup that meets an expired
  record asks the owner for that deletion, and holds the read until it comes. If the key lives by the owner's [time](the-median-clock.md#clocks), the owner says what that is,
  and the backup goes by it for 500 ms. The backup sends the client to the owner only if that has not answered for 500 ms.

A connection to any of a server's ports reaches every slot that the server holds.
Requests of one connection that may share a key **must** run in the order sent, also if both only read. A request that is held
does not stop reads of other keys, or any request for another slot.

### Reads that wait too long

A read of keys that has waited 1 ms for a commit makes its member ask the others how much all are known to have. After any one answer it applies that much, and the reads from before the question pass the rest.
No clock is involved. A read **must** not pass its connection's own write, or its earlier read.

- While clients read from its two backups, a complete owner **guards** its entries. The backups may then find without it that both have an entry, which makes it committed. They **must** not do so for any other.
- The backup that finds this **must** not apply it until a second member knows, and every question **must** tell what its sender knows.
- An owner **must** not tell of a commit that it has only counted: a turn applies about 2 MiB, and until an entry is applied the owner may read past it.

A read-only script or transaction is such a read too. Scans, counts, and reads of an expired key or at a filling member still wait for a silent member's replacement. A read of a guarded entry that an epoch has inherited waits for its start.
