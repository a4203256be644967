# The journal

One file for each key decision: the problem and how we knew, what was tried, with numbers, and why one option won.
Failures and wrong guesses stay in. Many entries end with "The rules in 0.4.0", which has the thresholds and the finer rules that [the manual](../docs/architecture.md) leaves out. A rule marked **must** carries a promise, and the simulator switches it off to see that a test notices. Start with [the founding choices](founding-choices.md).
The testers, reviewers and developers that entries speak of are models, so their findings and verdicts are model-labelled.

Figures come from shared virtual machines unless an entry says otherwise. On those, noise alone moves p99 threefold
between identical runs, so believe ratios within one run more than absolute values.

The first three commits after 60206d1 stand for several hundred, which were lost. Entries name some of those, and the designs that only they had are gone.

| subject | entries |
|---|---|
| The protocol | [The new owner drives the handover](the-new-owner-drives-the-handover.md); [Versions carry the epoch](versions-carry-the-epoch.md); [Bulk pulls pin nothing](pulls-pin-nothing.md); [A hard memory budget](a-hard-memory-budget.md); [Reserving room for copies](reserving-room-for-copies.md) |
| Moves and repairs | [One kind of operation](one-kind-of-operation.md); [Moving in waves](moving-in-waves.md); [Each move by itself](each-move-by-itself.md); [A pace for each link](a-pace-for-each-link.md); [A repair is spread evenly, and yields to requests](a-repair-yields.md); [What a repair costs on a shared CPU](what-a-repair-costs.md); [The tail sets the pace](the-tail-sets-the-pace.md); [Pace by spare time](pace-by-spare-time.md); [One flow controller](one-flow-controller.md); [Pacing](pacing.md); [A move of 20 GB between machines](a-move-between-machines.md); [Resting between pulls](resting-between-pulls.md); [Crowded machines](crowded-machines.md); [Bulk work: in slices, or on other threads](slices-or-threads.md); [The extra hop, and staying awake](staying-awake.md); [What the tail was made of, and working only when idle](only-when-idle.md); [What a miss costs](the-cost-of-a-miss.md); [Very many misses](very-many-misses.md); [Merging without reading](merging-without-reading.md); [Bulk data off the shard](bulk-data-off-the-shard.md); [Slots move as segments](slots-move-as-segments.md); [The tail of a fast move](the-tail-of-a-fast-move.md); [Gathering log entries on a busy shard](gathering-entries.md); [Cheap writes](cheap-writes.md); [A member that comes back](coming-back.md); [Cheap blips](cheap-blips.md); [Stand-ins](stand-ins.md); [Planned absences](planned-absences.md); [A successor is waited for](a-successor-is-waited-for.md); [After a long cut](after-a-long-cut.md); [A move chooses its way](choosing-a-way.md) |
| Recovery | [A recovery is one decision](a-recovery-is-one-decision.md); [Judging recoveries by one property](judging-recoveries.md); [Measuring a loss, and saving what lies above it](measuring-a-loss.md); [The membership lease](the-membership-lease.md); [One question tells what other disks have synced](asking-what-is-synced.md) |
| Clocks | [Keys expire by the median of the servers' clocks](the-median-clock.md); [A slot remembers how far it has forgotten](a-floor-under-forgotten-outcomes.md); [Guards for a server whose clock stood still](a-clock-that-stood-still.md) |
| Formats and tools | [Tagged fields, and one upgrade that stops the cluster](tagged-formats.md); [Comparing copies under writes](comparing-copies-under-writes.md); [Each kind of disk record is an item of its own](items-of-their-own.md); [A backup has each slot as of one version](slot-snapshots.md); [What an import must check](what-an-import-must-check.md); [Fitting where people deploy it](deployment.md); [A short manual](a-short-manual.md); [Quick CI that can fail](quick-ci.md); [CI in one queue](ci-in-one-queue.md); [What the fixes before 0.1.0 cost](what-the-fixes-cost.md); [What the new recovery, clocks and data types cost](what-the-repairs-cost.md); [What the fixes after 0.2.0 cost](what-the-fixes-after-0-2-0-cost.md); [Bulk data goes by slots](bulk-data-by-slots.md); [One codec for Redis's formats](redis-formats.md); [Following a live Redis](following-redis.md); [A change feed](a-change-feed.md); [A standby region](a-standby-region.md) |
| The store | [Segments and allocation](segments-and-allocation.md); [The index of a slot](the-index.md); [Keyed hashing](keyed-hashing.md); [The cleaner](the-cleaner.md); [One memory budget](one-memory-budget.md); [Charging for memory](charging-for-memory.md); [A bound on tombstones](a-bound-on-tombstones.md); [Writing in place](writing-in-place.md); [Faulting pages in, and giving them back](faulting-and-freeing.md); [The store outlives its process](keeping-memory.md); [One stream on disk, and heirs](one-stream-on-disk.md); [Fresh starts, and unattended recovery](fresh-starts-and-unattended-recovery.md); [The loader never searches for a frame](never-search-for-a-frame.md) |
| Commands | [Commands run optimistically](commands-run-optimistically.md); [What a request costs](the-cost-of-a-request.md); [The request path](the-request-path.md); [One request path for every connection](one-request-path.md); [Reads from any thread](reads-from-any-thread.md); [A turn has a limit](a-turn-has-a-limit.md); [One meter, one budget](one-meter-one-budget.md); [Where a key's time goes](where-a-key-goes.md); [SCAN and FLUSHALL](sweeps-are-procedures.md); [An address covers the slots that it has lost](sweeps-cover-lost-slots.md); [WATCH without tombstones](watch-without-tombstones.md); [Collections in pages](collections-in-pages.md); [Scripts](scripts.md); [Each kind of command, beside Valkey](commands-beside-valkey.md) |
| The coordinator | [One key elects it and fences it](one-head-key.md); [Keeping etcd small](keeping-etcd-small.md); [The status comes from snapshots](watching-from-snapshots.md); [Who is down](who-is-down.md); [Keeping the third machine](keeping-the-third-machine.md); [A witness proves a death](a-witness-proves-a-death.md); [Reads outlast a silent member](reads-outlast-a-silent-member.md); [Sitting out silences](sitting-out-silences.md); [One failure detector, which also sees limping](one-failure-detector.md); [Slowness is first a lack of capacity](slowness-is-a-lack-of-capacity.md); [A zone that loses packets](a-zone-that-loses-packets.md); [Balancing without oscillation](balancing.md); [Placing slots on servers](placing-slots-on-servers.md); [Balancing by work](balancing-by-work.md); [A balancer that rests](a-balancer-that-rests.md); [Hot keys](hot-keys.md); [Why auctions were late](why-auctions-were-late.md); [Few copies at a time](few-copies-at-a-time.md); [Operations are goals](goals.md); [Why growing was not invisible](growing-and-draining.md); [Leaving is an early repair](leaving-is-an-early-repair.md); [A server leaves only when no tablet needs it](leaving-with-no-copy-needed.md); [Failing over thousands of tablets](thousands-of-tablets.md); [What scale broke](what-scale-broke.md); [Writes beside a full third machine](writes-beside-a-full-third-machine.md); [A hub beside a broken link](a-hub-beside-a-broken-link.md) |
| Threads and the network | [One scheduler for a shard](one-scheduler.md); [Leaving sockets unread](leaving-sockets-unread.md); [A budget for a full link](a-budget-for-a-full-link.md); [A door at the gateway](a-door-at-the-gateway.md); [A paused reader is not a vanished host](paused-readers.md); [The event loop](event-loop.md); [epoll or io_uring](epoll-or-io-uring.md); [4,000 connections: whose tail is it?](many-connections.md); [Give up early, and try afresh](give-up-early-and-redial.md); [Rationing a client's redials](rationing-redials.md); [Who may connect](who-may-connect.md); [Limits of the guards](limits-of-the-guards.md); [Handshakes off the shards](handshakes-off-the-shards.md); [Long messages go in pieces](long-messages.md); [Sharing a CPU](sharing-a-cpu.md); [Lost packets between shards](lost-packets.md) |
| Clients | [Gathering at gateways](gathering-at-gateways.md); [An auction is one object](an-auction-is-one-object.md); [A beat on a saturated CPU](a-beat-on-a-saturated-cpu.md); [Sixty gateways](sixty-gateways.md); [One loop for a gateway and a shard](one-loop-for-gateway-and-shard.md); [What stock libraries get wrong](what-stock-libraries-get-wrong.md); [Passing requests on](passing-requests-on.md); [Watches that libraries lose](watches-that-libraries-lose.md); [A pipeline stops at its first refusal](a-pipeline-stops-at-its-first-refusal.md); [One node for each server](one-node-for-each-server.md); [One node, two roles](one-node-two-roles.md); [The client reads around trouble](client-reads-around-trouble.md); [Fuller packets](fuller-packets.md); [The proxy](the-proxy.md); [A gateway applies the guards](the-gateways-guards.md); [Handing clients over](handing-clients-over.md); [A gateway reaches its own server through memory](the-gateway-in-a-server.md); [One connection to a server](one-connection-to-a-server.md); [Choosing among copies](choosing-among-copies.md); [One budget for repeats](one-budget-for-repeats.md); [One client core](one-client-core.md) |
| Testing | [Promises that had shrunk](promises-that-had-shrunk.md); [The refused feature work](the-refused-feature-work.md); [The work that did not land](the-work-that-did-not-land.md); [Tests that depended on luck](tests-that-depended-on-luck.md); [Reviews of changed tests](reviews-of-changed-tests.md); [What the judges excuse](what-the-judges-excuse.md); [The scripts of the bugs found in 0.2.0, run again](the-old-scripts-run-again.md); [The history checker](history-checker.md); [What the simulator found](what-the-simulator-found.md); [Where long outages come from](long-outages.md); [Earlier checks of the promises](earlier-checks.md); [Faults on the paths of 0.4.0](faults-on-the-paths-of-0-4-0.md); [Faults on the second paths of 0.4.0](faults-on-the-second-paths-of-0-4-0.md); [Faults on the third paths of 0.4.0](faults-on-the-third-paths-of-0-4-0.md); [Judging a loss from outside](judging-a-loss-from-outside.md) |
| Measuring and watching | [Where the time goes at full size](where-the-time-goes-at-full-size.md); [Measuring moves in interleaved periods](interleaved-periods.md); [A bad day, by a timetable](a-bad-day.md); [Earlier benchmarks](earlier-benchmarks.md); [Earlier runs between machines, and at scale](earlier-runs-at-scale.md); [An honest benchmark for moves](an-honest-benchmark.md); [Measuring a ratio of tails](measuring-a-ratio-of-tails.md); [The single bad moves were slow processors](slow-processors.md); [Timing requests for free](timing-requests-for-free.md); [The dashboard](the-dashboard.md) |

[The bugs](bugs/README.md) have a folder of their own.
