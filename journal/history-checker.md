# The history checker

**Problem.** Linearizability is checked by search, which is exponential in concurrency. A write of unknown outcome may
take effect at any later time, so it is concurrent with the whole rest of the run, and a fault test makes hundreds.
Dropping such writes, or closing them after a timeout, is fast and wrong: it reports violations that are not there.
The same code also has to judge every simulator seed, so it may cost only milliseconds.

**Choice.** One depth-first search for each key, over a model that has values, versions, conditions and expiry together
(`src/check/judge/key_model.h`). Operations are ordered as late as possible, in order of completion, which is nearly the order a
real server used. Debian packages no linearizability checker for C++ that we know of, and a general one could not use the
shortcuts below. Keeping every reachable state instead would stream, but pays for every order of the writes that pile up
during a failover even when the history is sound; we did not build it.

Four shortcuts, each exact:

1. Every write has its own value. An unknown write that somebody read did happen, before that read ended.
2. Unknown writes that nobody read are alike, kind by kind. The search counts them instead of choosing among them.
3. A dead end also rules out every point that differs only in having used more unknown writes, or a higher version.
4. A branch ends as soon as an open read's value or version is gone for good.

Measured at dd54c27, one run each, on a machine with a load of about 8 on 32 cores. *Stale* is one key with 6,000 known
operations, 600 unknown writes and a stale read at the very end, so the search has to exhaust everything. *Sound* is 200
histories of 2,000 requests, 3% of them unanswered, including making them.

| search | stale | sound |
|---|---|---|
| as it is | 8 ms | 981 ms |
| without 2 | gave up after 16 s | 996 ms |
| without 3 | stopped after 60 s | not reached |
| without 4 | 12 ms | 1,016 ms |

We expected 4 to matter most. It shows no gain in these two, which have at most a few operations open on a key; it is
there for the pile-up behind a failover, which they do not have. Run 3 also shows that the budget bounds steps, not seconds.

Four recorders at 25,000 requests a second each for 50 s, against one Redis, made 5.2 million operations (415 MB).
Judging took 4.5 s and 330 MB; with 2 ms of clock uncertainty, 5.2 s and 368 MB. Memory stays there for longer runs,
because recordings are judged a few ranges of slots at a time, and hot keys are replaced every ten seconds.

**Why believe it.** It agrees with brute force on 300,000 random small histories. That shares the model, so the model is
checked apart: by stories, and by a toy store that shares no code with it, sound and with five planted bugs. It passes Redis
Cluster without faults, and catches it losing writes in a partition (130 keys in the first run). A search that gives up is
reported as a failure, never as a pass.

The fault tests were also run against a scratch build of the real servers with one safety rule switched off at a time. They caught
11 of the 13 tried. The two misses, `ONCE` records that are not pulled and a returning source that reuses its old copy, both need a
key to be touched in a narrow window, which random load seldom does. Each got a test aimed at it (ffae3ef), and is now caught.

**What was wrong at first.** All three showed in the first runs against Gimbal, and Redis had shown none.

- The model made an expiry take a version. Gimbal logs the expiry and the next write as one entry, which is allowed.
- The search gave up on a key with many unknown writes that expire: each has its own deadline, so they were not alike. They are
  once that deadline has passed. With that, and a look ahead before ordering an operation early, the history is judged in under a
  second. We made both changes at once, and do not know which mattered more.
- Unavailability counted the whole wait of a failed request. A deposed owner then held one for 1.8 s while its successor serves, so
  it reported outages of over 2 s that were not there. A failure now counts at the moment it was sent, and not at all from a client
  that is itself cut off.

**Naming the broken promise.** One search covers three. If the history passes with versions ignored, versions are to blame.
Otherwise, if the writes and the final read-back alone have no order, a write was lost. Otherwise a read was wrong.

**The recorder** has its own small client, since a library's resending hides what has to be seen. It is open loop: closed-loop
clients would all end up stuck on the paused server, just when the others need watching. A tenth of its requests follow a
map up to ten seconds old.

**The network** for fault tests is routed, not bridged. On a bridge each host needs a neighbour entry for every other, and the
kernel's limit of 1,024 is shared by all namespaces, so a few clusters side by side could exhaust it.

**Limits.** Keys are judged one at a time, which is all that is promised. The order of pipelined requests on one connection is not
judged. Unavailability is what clients saw, so its resolution is the gap between requests to a range.

## A wait for the cut is no outage

A partition test once reported reads unavailable for 2,056 ms. The history showed one read that a cut-off client had sent across the
cut, and that TCP delivered after the heal, while the owner answered other clients' writes in about 1 ms. The meter excused such a client's
failures but not its late successes. A first correction excused all of its slow answers, which review found too lenient; only those from
across the cut are excused now. The same history then gives 481 ms.

## Hashes, transactions and watches

They needed no new model. A hash with three fields, or three keys written between `MULTI` and `EXEC`, is one register that is spelled
differently; and since `HSET` counts the fields that it added, each write also shows whether the key was there. A watch seemed to need a
client that converses, which neither the recorder nor the simulator has. But `WATCH k; GET k; MULTI; GET k; <write>; EXEC` can be sent in
one piece, and if it goes ahead its two reads must agree. With watches ignored, 55 of 60 simulator seeds fail. It cannot see a key that
came and went in between (0 of 60 with that bug planted), so a story covers that.

`SCAN` is no read of one key, because a node passes over the slots that it does not own without saying so. It has a check of its own, on keys
that never change; a scan that does not wait for a filling slot fails 21 of 60 seeds.

## Redirects

The meter of unavailability ignored `MOVED`, so a client sent round in circles counted as served. Counting every one would add up to half a
second of mere silence to each stale request. It counts those after the first for a key. One more failure can also shorten what the meter
sees, by showing a silence before it, so it measures with them and without and takes the longer.

## A recorder that timed itself

Among [1,000 servers](earlier-runs-at-scale.md#1000-servers) `timely` broke 29 times, with writes that returned OK after 2.3 s, though a server gives up after 1.5 s. We suspected the network, and
lost SYNs. That was wrong, as far as we could reproduce it. Neither the history nor the checker's flags had been kept, so we chose 2,400 requests a second for 45 s, beside the same
200,000 a second, one kill and three stops. These are all the runs, in order, on one cluster at bcf6a0b. For half a core, the checker shared its core with a busy loop.

| recorder | core | over 2 s: at stopped servers / running ones | slowest at a running server | longest unavailable |
|---|---|---|---|---|
| the first run, for comparison | not known | 29 in all, at least 16 of them answered | 2.37 s or more | 0.96 s |
| as it was | whole, 87% busy | 9 / 0 | 0.69 s | 0.20 s |
| as it was | half | 21 / **9** | 2.99 s | 1.03 s |
| with cheaper maps | half | **14,601** in all, all but one in the first 9 s | 3 s | 3.9 s |
| and reading all that is ready in each turn | half | 6 / 0 | 0.36 s | 0.23 s |
| the same | whole, about 40% busy | 2 / 0 | 0.54 s | 0.27 s |

Silence at a stopped server is no breach; with `--outages` for the three stops, the rows with a 0 keep every promise, and the other run of the old recorder still fails.

**The nine.** Each was pipelined behind a `CLUSTER SLOTS` of 400 KB, and reached its server once, within the 10 ms by which the clocks differed. The recorder's receive window then closed
9 to 12 times, since it read 64 KB about every quarter of a second. One write, by its server's capture: it arrived at 19.336 s; the map began to leave at 19.339; the window was shut at 19.383;
the last bytes left at 21.647, as soon as it opened; and the recorder noted the answer at 21.942. That server's slowest request took 33 ms. No machine resent a SYN, had a retransmission timeout or
overflowed a listen queue; one segment in 19,000 was resent. With a whole core, 63% of the recorder's time was in `Routes::Learn`, which searched a list of 1,000 servers for each of 6,000 members.

**Cheaper maps were not enough.** In that run replies came within 10 ms in all 13 cases that we traced, but requests left up to 2.4 s late and replies lay unread. The recorder swept
thousands of connections after every 200 µs of reading, and after a long burst of sending did not read at all; with none idle, it opened more. One generator also had a slow spell in that run (4.2 s), which we did not trace.

The mend changes no limit, rate or choice of request. A recorder that stalls for over 50 ms still drops the requests that it missed, uncounted, and we did not count what the half-core runs sent.

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

- `available` follows each range of 256 slots, and each slot by itself. The check goes on asking for a key whose request failed or has waited 100 ms, so it sees the outage of
  a single slot once ten requests have failed there. A second `MOVED` for a key, with no answer between, counts as a failure.
