# Bugs

There is one file for each bug that was found in or after 3e19b13, those that are still open first. An outside review of that commit numbered its finds:
L for lost data, W for wrong answers, S for security, H for crashes and hangs, and P for other promises. [The work that did not land](../the-work-that-did-not-land.md) found others, and [one entry](../what-the-fixes-cost.md) times all the fixes together.
`tools/index_bugs.py` writes this table.

| row | bug | state | what the fix cost |
|---|---|---|---|
| H2 | [Clients that fetched the map prolonged a failover](bug-map-reloads-prolonged-a-failover.md) | partly fixed | `GIMBAL MAP <known>` may be answered with `TRYAGAIN`. A client with a large map learns of a change later, and meanwhile some of its requests take one more round trip. While thousands of tablets are unsettled, the coordinator learns of their progress up to 0.7 s later, and repeats a lost update up to 0.6 s later. Reports have one more field, in format 4. In a large map, the first of two crashes can be acted on 0.3 s later. None of these costs was measured |
| H3, P2 | [Lost machines and zones passed for congestion](bug-lost-machines-passed-for-congestion.md) | partly fixed | a machine or a zone that is silent for over 0.7 s is now replaced, where ten servers used to get 3.1 s or more, so a long blip causes a repair, and [a blip of two machines changes the layout](bug-a-blip-of-two-machines-changes-the-layout.md); unmeasured on a congested network and with 1,000 servers |
| H8 | [Donors hold the memory that their own fills wait for](bug-donors-hold-what-their-fills-need.md) | partly fixed | a server that is 97% full may give up its last room for writes to a copy that releases a donor. |
| H9 | [Cancelling a move of a large slot to three new servers is overtaken for lack of memory](bug-a-large-slot-does-not-come-back-from-new-backups.md) | partly fixed | with a disk and no room for a second copy, a shard merges up to 16 MiB of changes in one turn. A slot that does not fit is asked of every donor before it is put off. Neither was measured. |
| H9 | [Catching up a large slot filled the server for good](bug-catching-up-a-large-slot-fills-the-server.md) | partly fixed | with a disk, a slot that is caught up in place is on two disks until it has been saved again; while its records move, the server cannot be a donor of its older keys |
| H17 | [Deletions take a filler that has no room past its memory](bug-tombstones-outgrow-a-waiting-filler.md) | partly fixed | a move keeps more memory reserved while its keys are deleted. A full server may pull a 32nd of its budget beyond its limit, to finish a copy that is mostly tombstones. |
| H20 | [A hot slot made the files grow on a disk that was under twice as fast as its writes](bug-a-hot-slot-makes-files-grow-on-a-slow-disk.md) | partly fixed | none; the disk has less to write |
| H25 | [A server that nobody could dial was given slots](bug-an-unreachable-server-was-given-slots.md) | partly fixed | coordinators now dial each server once; where a firewall keeps them from under a third of the servers, those get no new tablets and own none; `gimbal init` waits for the dials, which behind a firewall take 1.5 s for every 32 servers; each dial is a peer's handshake, with TLS if that is on |
| H26 | [An emptied etcd ended all failover, though the coordinator still had the map](bug-an-emptied-etcd-ended-failover.md) | partly fixed | format 4 adds one byte to a report; a coordinator keeps the notes of its last term in memory |
| P1 | [p99 in a move can exceed 1.5 times its steady value](bug-p99-rises-in-a-move.md) | partly fixed | at 60% busy, 500 MB move at 250 MB/s, where they moved at 877; 100 MB take 2 s, where they took 0.25; 10 GB move at 321 MB/s, where 8.2 GB moved at 393. At 90%, 131 MB/s against 229. Sources free their memory later, which was not measured |
| P5 | [A server whose link is nearly silent answers after more than 2 s](bug-answers-are-late-on-a-slow-link.md) | partly fixed | once most of a shard's peers have been silent for 1.4 s, it holds a new request for only 100 ms, so its clients see more refusals in a long outage |
| P6 | [A full cluster refuses a deletion under the caller's own `ONCE`](bug-a-deletion-under-the-callers-name-needs-room.md) | open | none |
| P8 | [Hoarders of watched keys got an innocent client closed](bug-hoarders-got-an-innocent-client-closed.md) | partly fixed | one system call for each stalled connection, when connections have to be closed |
| P9 | [Legal requests made a sound link look broken](bug-legal-requests-made-a-link-look-broken.md) | partly fixed | none |
| P26 | [An overloaded server refuses pipelined requests after more than 2 s](bug-an-overloaded-server-answers-late.md) | partly fixed | while requests are timing out, a turn can take 200 µs longer; a request that has waited in its socket, as in a pause of the server, is held that much less, down to 100 ms; otherwise unmeasured |
| P27 | [A server that no fault has hit is now and then declared down](bug-a-sound-server-is-declared-down.md) | partly fixed | a server of which only some shards are stuck is replaced after 0.7 s, not 0.3 s |
|  | [A backup between two restores undid the second](bug-a-backup-between-restores-undid-the-second.md) | partly fixed | one or two more look-ups for each key that `--keep-newer` stores, and its notes outlast a flush: one for each slot, 32 KB of records or large collection that was restored. Not measured |
|  | [A blip of two machines changes the layout](bug-a-blip-of-two-machines-changes-the-layout.md) | open | none |
|  | [A client that lacked CPU time took its own backlog for the servers' silence](bug-a-busy-client-took-its-backlog-for-silence.md) | partly fixed | one poll can take longer; not measured |
|  | [The proxy refused a busy connection's fresh writes as too old](bug-a-busy-connections-fresh-writes-were-too-old.md) | partly fixed | a connection that sends its own `ONCE` writes, and has been ahead of the proxy for a second, may take about 1 MiB more of the clients' memory; the effect on speed is unmeasured |
|  | [A capped move filled its empty target with tombstones](bug-a-capped-move-filled-its-target-with-tombstones.md) | partly fixed | a move exceeds its `--max-rate` while its tombstones are filling a server that has less than an eighth of its memory left for writes, or, if they are in the slot that is being pulled, less than the move still has to bring. |
|  | [A catch-up that would fit stops at one complete copy](bug-a-catch-up-that-fits-stops-at-one-copy.md) | open | none yet |
|  | [The proxy and the C++ client can miss that a server stood still](bug-a-client-can-miss-that-its-server-stood-still.md) | open | none |
|  | [A proxy wrote to a cluster that was made from copies of its own cluster's disks](bug-a-client-followed-a-copy-of-its-cluster.md) | partly fixed | after a rebuild of the map, clients come back through a seed, after at least 1 s, and a `gimbal backup` that spans it fails. A coordinator of format 3 forgets what the new tag is made of. One more command on each new connection, which a server refuses until it has heard of the client's term |
|  | [Starting a clone took its running original down](bug-a-clone-took-its-original-down.md) | partly fixed | a look-up in the map for each message from a peer, and up to 256 KiB a shard. When servers and coordinators all start anew, the first map comes one report later. Not measured |
|  | [A digest of much data takes over 2 s](bug-a-digest-of-much-data-takes-over-2-s.md) | open | none |
|  | [A disk that was given up came back, and tore a slot without a name](bug-a-disk-that-was-given-up-tore-a-slot.md) | partly fixed | after a recovery that was cut short, more slots are named that may be whole. A second recovery pulls again what the first had not finished. Each copy takes 8 more bytes. No field or note is added. None of this was measured. |
|  | [A failed WATCH aborts a later transaction on its connection](bug-a-failed-watch-aborts-a-later-transaction.md) | partly fixed | a `WATCH` no longer says that its slot is in trouble; the next read does |
|  | [`FLUSHALL` through the proxy takes minutes beside busy writers of one slot](bug-a-flush-crawls-beside-writers-of-one-slot.md) | open | none, since nothing was changed |
|  | [A full server refuses HEXPIRE](bug-a-full-server-refused-hexpire.md) | partly fixed | none measured |
|  | [A full server refuses some writes that add nothing](bug-a-full-server-refuses-writes-that-add-nothing.md) | partly fixed | a full server is sent each write that it refuses twice, and a write whose second attempt is lost is `UNCERTAIN` |
|  | [A killed restore or import keeps its memory](bug-a-killed-load-keeps-its-memory.md) | open | none |
|  | [A killed tool's writes land later](bug-a-killed-tools-writes-land-later.md) | open | none |
|  | [A limp near the limit is found late on a crowded machine](bug-a-limp-near-the-limit-is-found-late.md) | open | none |
|  | [A limping owner's heir held requests while it tried a recruit](bug-a-limpers-heir-held-requests-for-its-recruit.md) | partly fixed | one more epoch, in which the limper is a backup, if the heir and the recruit share no tablet; not measured |
|  | [A lossy machine was seated as a log member again and again](bug-a-lossy-machine-was-seated-again-and-again.md) | open | none |
|  | [A machine that a cut leaves alone does not know the time](bug-a-machine-that-is-left-alone-does-not-know-the-time.md) | open | none |
|  | [Half of the servers or more go on serving after `accept-loss` has given them up](bug-a-majority-that-is-given-up-serves-on.md) | open | none |
|  | [A move without faults shows some requests other errors than `MOVED`](bug-a-move-shows-sweeps-other-errors-than-moved.md) | partly fixed | none |
|  | [A move to a new server waits for a lost name server](bug-a-move-to-a-new-server-waits-for-a-lost-name-server.md) | partly fixed | where servers have host names, each thread of a proxy asks for the map's changes every 1 to 1.5 s instead of every 10 to 15 s; not measured |
|  | [A pipeline's read at a replica overtakes its write](bug-a-pipelines-read-at-a-replica-overtakes-its-write.md) | open, and no server can mend it | none |
|  | [A power cut behind three disk alarms loses more than a second](bug-a-power-cut-behind-three-alarms-loses-more.md) | open; no fix is possible within the promises | none |
|  | [A proxy whose seeds are all gone does not find a cluster whose map was rebuilt](bug-a-proxy-without-a-seed-misses-a-rebuilt-map.md) | open | none |
|  | [A rebalance under load outlasted a minute](bug-a-rebalance-under-load-outlasted-a-minute.md) | open | none |
|  | [A repair that cannot fit makes no third copies at all](bug-a-repair-that-cannot-fit-makes-no-copies.md) | open | none |
|  | [A restart that meets a crash never ends in a full cluster](bug-a-restart-and-a-crash-hang-a-full-cluster.md) | open | none yet |
|  | [A restore after a loss cannot know what was lost](bug-a-restore-after-a-loss-cannot-know-what-was-lost.md) | open | none |
|  | [`restore --keep-newer` undoes a write that agreed with the stale copy](bug-a-restore-undoes-a-write-that-changed-nothing.md) | open | none, since nothing was changed |
|  | [A salvage leaves out some elements that a copy has](bug-a-salvage-leaves-out-some-elements.md) | partly fixed | a member that only the tree by order has takes two notes in the salvage file, each with its name. Not measured |
|  | [A second power cut revives the evidence of failing disks](bug-a-second-cut-revives-old-disk-failures.md) | open | none yet |
|  | [After a second power cut, the decider of a recovery needed a slot twice](bug-a-second-recovery-needed-a-slot-twice.md) | partly fixed | a decider that has no room for a slot twice folds up to 64 MiB in one step, and briefly holds a few times that beyond its `--memory`; unmeasured |
|  | [One server of a cloned cluster stopped all failover](bug-a-server-of-a-copy-stopped-all-failover.md) | partly fixed | a note in etcd for an hour after such a server was last heard |
|  | [A shutdown left a restarting server running](bug-a-shutdown-left-a-restarting-server-running.md) | open | none |
|  | [A slot can run out of epochs](bug-a-slot-runs-out-of-epochs.md) | partly fixed | a slot can no longer be moved, merged, drained or taken off a limping server in its last 4,096 epochs |
|  | [A slot that came back reordered a pipeline](bug-a-slot-that-came-back-reordered-a-pipeline.md) | partly fixed | a cancel right after a handover takes up to 0.5 s longer: 0.7 s in place of 0.15 s |
|  | [A leap of 4 s ended keys early](bug-a-small-leap-ended-keys-early.md) | partly fixed | after a thread has stalled for 0.2 s, requests that need the time wait for one or two round trips to its peers |
|  | [A snapshot of etcd from just before a rebuild is not written over](bug-a-snapshot-from-before-a-rebuild-is-not-written-over.md) | open | none |
|  | [A sound minority stops serving if the coordinators are down too](bug-a-sound-minority-stops-without-a-coordinator.md) | open | none |
|  | [A stalled pipeline goes on behind its refusal](bug-a-stalled-pipeline-goes-on.md) | open, and no server can mend it | none |
|  | [A stock client waits out its own timeouts for a lost zone](bug-a-stock-client-waits-for-a-lost-zone.md) | open | none |
|  | [A scan was answered by another server than was dialled](bug-a-sweep-was-answered-by-the-wrong-server.md) | partly fixed | a sweep's request under a name that is not the server's own goes through the list of servers; not measured |
|  | [A very slow clock holds requests for too long](bug-a-very-slow-clock-holds-requests-too-long.md) | open | none |
|  | [A write outlived its deadline at a frozen machine](bug-a-write-outlived-its-deadline-at-a-frozen-machine.md) | partly fixed | a false alarm brings the deadlines already given nearer by its length; one more load for each write with a deadline, not measured |
|  | [An import missed writes to its source, and a file that was cut](bug-an-import-missed-later-writes-and-a-cut-file.md) | partly fixed | a rehearsal while writers run exits with 1 |
|  | [An import went past a failed command](bug-an-import-went-past-a-failed-command.md) | partly fixed | a deletion that follows other keys' writes [waits for them](bug-an-import-waited-at-every-removal.md); see also the table |
|  | [A replaced owner gives a stale read after all its clocks stood still](bug-an-owner-whose-clocks-all-stood-still-reads-stale.md) | open | none |
|  | [A `ONCE` without `@born` runs again after its 60 s](bug-an-undated-once-runs-again-after-a-minute.md) | open | none |
|  | [Answers about bases flooded a slow link](bug-answers-about-bases-flooded-a-slow-link.md) | partly fixed | a shard that starts over 256 copies at once hears of their bases later, by one round trip or sync for a slot that has been written and by up to 17 for the others, of 200 ms at most each |
|  | [`gimbal check` passed an outage of 4.5 s of a narrow tablet](bug-check-missed-an-outage-of-held-requests.md) | partly fixed | probes begin about a second sooner |
|  | [Copies of 100,000 elements are refused](bug-copies-of-100000-elements-are-refused.md) | open | none |
|  | [Disks that failed together with etcd seemed fresh](bug-disks-that-failed-with-etcd-seemed-fresh.md) | partly fixed | a recovery takes `gimbal accept-loss` if all of a tablet's disks were failing, however briefly. Such a disk keeps all its files for as long as its server has loaded copies |
|  | [EVALSHAs fill a transaction with their source](bug-evalshas-fill-a-transaction.md) | open | none |
|  | [FLUSHALL gives up early between zones](bug-flushall-gives-up-early-between-zones.md) | open | none |
|  | [GLIDE reorders a batch after a crash](bug-glide-reorders-a-batch-after-a-crash.md) | open | none |
|  | [HMGET indexed a whole hash, which the meter undercharged](bug-hmget-indexed-a-whole-hash.md) | partly fixed | a transaction may hold about half as many `HMGET`s or `HSET`s of many names on a very large hash; any single one still fits |
|  | [HRANDFIELD walked a hash that had an expired field](bug-hrandfield-walked-a-hash-with-an-expired-field.md) | partly fixed | none measured |
|  | [HSCAN no longer gives all fields at once](bug-hscan-no-longer-gives-all-fields.md) | open | none |
|  | [ioredis runs commands on a key in reverse after a crash](bug-ioredis-reorders-commands-after-a-crash.md) | open | none yet |
|  | [Libraries lose their watch with their connection to the proxy](bug-libraries-lose-their-watch-with-the-proxy.md) | partly fixed | a stop can take one timeout longer if a connection keeps a watch |
|  | [ioredis and redis-py split a pipeline in a move](bug-libraries-split-a-pipeline-in-a-move.md) | partly fixed | a hop for such programs, until they reload their map |
|  | [Two libraries' scans miss a primary that leaves](bug-library-scans-miss-a-primary-that-leaves.md) | partly fixed | node-redis's scans fail whenever a primary comes or goes, also where no key would have been missed |
|  | [Keys are deleted early if half of the clocks are wrong](bug-most-clocks-being-wrong-ends-keys.md) | open | none |
|  | [Nobody can tell a full member its changes](bug-nobody-can-tell-a-full-member-its-changes.md) | open | none yet |
|  | [node-redis gets errors in a drain](bug-node-redis-gets-errors-in-a-drain.md) | open | none |
|  | [The notes of expired fields filled a recovered cluster](bug-notes-of-expired-fields-filled-a-cluster.md) | partly fixed | in a slot that was once recovered, up to four more lookups for each hash that is deleted or is written again in one transaction, and for each key that is flushed; an expiry there rewrites one or two records of up to 768 bytes; not measured |
|  | [Keys outlive their expiry if only two machines are heard, and one clock is wrong](bug-of-two-clocks-the-wrong-one-is-unknown.md) | open | none |
|  | [Parting copies can fill a machine's last server, and so stop all writes](bug-parting-fills-a-machines-last-server.md) | partly fixed | On three machines or more, a server that is 97% full passes copies to a neighbour on its machine, even with the balancer off, and whatever filled it. If no other copy can go, that moves ownership, or a tablet that an operator has just placed. |
|  | [Random choices never settled in a move](bug-random-choices-never-settled-in-a-move.md) | partly fixed | a script that has waited for eight pulls may see a TIME from up to 1.5 s earlier |
|  | [Recoveries and rebalancing crawl on starved cores](bug-recoveries-and-rebalancing-crawl-on-starved-cores.md) | partly fixed | between throttled servers a move now builds a queue on a slow link, which a tester saw peak at 86 to 316 ms on links of 8 to 16 Mbit/s, against 8 to 214 before; the effect on requests is unmeasured. In a recovery, a tablet whose decider has not finished gets its other copies after the other repairs; that is unmeasured too |
|  | [redis-py's asyncio client repeats a pipeline](bug-redis-py-asyncio-repeats-a-pipeline.md) | open, and no server can mend it | none |
|  | [redis-py 4.3.4's pipelines fail for good after a server has gone](bug-redis-py-pipelines-fail-for-good.md) | open, and no server can mend it | none |
|  | [redis-py 4.3 scans and flushes past a primary](bug-redis-py-sweeps-past-a-primary.md) | open | none |
|  | [ruby-redis left its watch behind in a move](bug-ruby-left-its-watch-behind-in-a-move.md) | partly fixed | a second round trip for reads of a slot that has left, on a connection that still has such a watch there; a test for each request. Not measured |
|  | [On saturated cores the check sees outages of over 2 s with no fault near](bug-saturated-cores-give-outages-of-over-2-s.md) | open | none |
|  | [Separate restores hid newer data](bug-separate-restores-hide-newer-data.md) | partly fixed | a hidden record for 30 days for each `SLOTLOAD NEWER` that stores anything, and a look-up when a large collection is deleted. Not measured |
|  | [Stand-ins filled their servers with tombstones](bug-stand-ins-filled-with-tombstones.md) | partly fixed | such a tablet is copied, and the server that was away does not get that seat back |
|  | [The way back to 0.1.0 loses later writes](bug-the-way-back-to-0-1-0-loses-later-writes.md) | open | none |
|  | [Two crashes in a restart gave CLUSTERDOWN](bug-two-crashes-in-a-restart-gave-clusterdown.md) | partly fixed | if the restarted server never returns, the slot says `CLUSTERDOWN` only once its plan has lapsed |
|  | [An etcd that was restored beside a cut-off one gave a slot two owners](bug-two-etcds-gave-a-slot-two-owners.md) | partly fixed | two more calls to etcd in a takeover, not measured. After a restore, nothing is failed over while three servers or more are unheard |
|  | [Two faults during a move cost over 2 s](bug-two-faults-in-a-move-cost-over-2-s.md) | open | none |
|  | [Two unreachable servers of one machine excuse each other](bug-two-servers-of-a-machine-excused-each-other.md) | open | none |
|  | [Upgrading before mending spread a wrong copy](bug-upgrading-before-mending-spread-a-wrong-copy.md) | partly fixed | writers stop for the search before the upgrade |
| L1 | [Copies came to share a machine while the cluster said that it was healthy](bug-copies-shared-a-machine-in-a-healthy-cluster.md) | fixed | While copies share a machine no server is ready, so a rolling restart waits; parting copies data with the balancer off too, and may take a server's room to serve; a tablet with an unheard member or a full target may stay unsettled rather than share a machine; a new note in etcd, `forced-drains`. |
| L2 | [A move with new backups put all three copies on one machine](bug-a-move-put-all-copies-on-one-machine.md) | fixed | Such a move is refused. |
| L3 | [A move during a recovery gave a tablet two owners](bug-a-move-during-a-recovery-made-two-owners.md) | fixed | the map records each recovery (a field added in format 4); a tablet cannot be moved until its first owner after the loss has a complete copy |
| L4 | [A repeat that was delayed for over 75 s ran as a new write](bug-a-delayed-repeat-ran-as-a-new-write.md) | fixed | one more command on a connection about twice a second while it writes; one more round trip for a write on a connection that has carried none for 25 s; a new command, `GIMBAL DEADLINE` |
| L5 | [A server that could not read its files started empty and deleted them](bug-unreadable-files-were-deleted.md) | fixed | a server with one unreadable file no longer starts by itself |
| L6 | [In a shutdown, a server with a full disk exited without saving](bug-shutdown-exited-without-saving.md) | fixed | a new message, `StopAnyway`; a server that cannot save now stays until its disk works, it is replaced, or it is forced |
| L7 | [With a full disk, `gimbal local down` saved nothing and said that all was well](bug-local-down-saved-nothing.md) | fixed | `local down` can now fail and leave the cluster running; it has a `--force` for that |
| L8 | [A move left a tablet on no disk](bug-a-move-left-a-tablet-on-no-disk.md) | fixed | a move, drain or repair does not end while the disks of all three members hang or fail; a long fill can raise a disk alarm |
| L9 | [After a catch-up and a power cut, keys had neither their new value nor their old](bug-recovery-after-a-catch-up-dropped-keys.md) | fixed | none |
| L10 | [An old complete copy and a new partial one passed for a complete new one](bug-an-old-copy-passed-for-a-whole-new-one.md) | fixed | `gimbal recover` waits for the donors in more cases, and `gimbal accept-loss` calls a slot lost in two more. A report, and the status, may list a range of a disk twice. A report has one more field. With servers of format 3, `gimbal recover` waits for the donors of every tablet that had not settled, even the lost member of a repair |
| L10 | [`gimbal recover` took an old disk while the only good copies were paused](bug-recover-went-on-without-the-donors.md) | fixed | `recover` refuses in more cases, in which the operator must start a donor or run `accept-loss` |
| L11 | [A rebuilt map dropped acknowledged writes that clean disks had](bug-a-rebuilt-map-dropped-acknowledged-writes.md) | fixed | none |
| L12 | [An old snapshot of etcd went unnoticed, and a tablet was served empty](bug-an-old-etcd-emptied-a-tablet.md) | fixed | format 4 adds the skipped versions to a map's update, at most 4 KiB in a snapshot; a map's version jumps by millions in each term |
| L13 | [Another cluster's files were donated as a copy](bug-another-clusters-files-became-a-copy.md) | fixed | none |
| L14 | [A clean stop with many pending writes left a frame too long to load](bug-clean-stop-wrote-a-frame-too-long-to-load.md) | fixed | after a stop with over 256 MiB pending in one shard, a rollback to 3e19b13 takes the stop for a crash |
| L15 | [A client followed another cluster's map](bug-a-client-followed-another-clusters-map.md) | fixed | a new command, `GIMBAL CLUSTER`, with which each connection begins, and a fourth element in `GIMBAL MAP`. A server of an older release cannot be told from one of another cluster |
| L16 | [After a fork, parent and child gave different writes the same name](bug-a-forked-client-reused-names.md) | fixed | a child waits 50 ms before it reconnects to servers that its parent had connections to |
| L17 | [A tool that stopped at an error left writes on their way](bug-a-tool-stopped-with-writes-on-their-way.md) | fixed | `import`, `restore` and `flush` take about 5 s longer to exit when a server's error stops them |
| L17 | [Deletions that `gimbal flush` had given up on arrived after it had finished](bug-abandoned-deletions-arrived-after-flush.md) | fixed | when a connection fails with writes unanswered, `flush`, `restore` and `import` wait until about 5 s after they sent them |
| L18 | [Two backups, or a backup and another user, shared one unfinished file](bug-backups-shared-one-partial-file.md) | fixed | a backup that is killed leaves a file which the next backup no longer overwrites |
| L19 | [Servers that were started on each other's folders set the only copies aside](bug-mixed-up-folders-were-set-aside.md) | fixed | a server no longer starts on a folder that was written under another name |
| L20 | [Servers with the only copies were shut out, because empty ones had taken their names](bug-returning-copies-were-refused-for-their-names.md) | fixed | none |
| W1 | [After an accepted loss, backups kept keys that their owner lacked](bug-backups-kept-keys-that-an-accepted-loss-took.md) | fixed | after an accepted loss the backups copy the whole tablet from the owner, even slots that they had; `Install` has two more fields |
| W2 | [A server that returned after an accepted loss made the copies differ](bug-a-server-that-returned-after-a-loss-split-the-copies.md) | fixed | if the first owner after a loss leaves the tablet before it has passed a slot on, the command must be run again; pulls have one more field |
| W3 | [The proxy's retries carried a user's repeat past the life of its outcome](bug-the-proxy-carried-a-users-repeat-too-far.md) | fixed | a write with the caller's own `ONCE` is tried for at most 8 s, whatever the timeout; for a second after a proxy has been paused for over 8 s, such writes get `UNCERTAIN` |
| W4 | [One server's wrong wall clock made it forget `ONCE` outcomes](bug-a-wall-clock-ended-outcomes.md) | fixed | a new member of a tablet, or a server that has been restarted or paused, keeps outcomes for up to 75 s longer. The files have a new note, which older programs pass over; its cost was not measured |
| W5 | [The repeat of an applied write with a long reply got `OOM`](bug-the-repeat-of-a-long-reply-got-oom.md) | fixed | such a repeat may take 16 MiB for its reply at a full server, where other replies get 8 |
| W6 | [FLUSHALL, SCAN and DBSIZE passed over slots that were down](bug-sweeps-passed-over-slots-that-were-down.md) | fixed | while a tablet has no live member, `SCAN`, `DBSIZE` and `FLUSHALL` fail at the node that is shown as its primary |
| W7 | [A scan passed over slots that its node had lost since it began](bug-a-scan-passed-over-slots-that-its-node-had-lost.md) | fixed | none |
| W8 | [DBSIZE counted only the keys that had arrived in a move](bug-dbsize-counted-only-keys-that-had-arrived.md) | fixed | a server's own `DBSIZE` waits, and then answers `TRYAGAIN`, for as long as one of the slots that it owns is filling |
| W9 | [SLOTFLUSH, SLOTDUMP and SLOTCOUNT missed their connection's earlier writes](bug-slot-commands-missed-earlier-writes.md) | fixed | `SLOTDUMP` and `SLOTFLUSH` are refused in `MULTI` and `TRANSACT`, and `SLOTCOUNT` in `TRANSACT` too |
| W10 | [The status said healthy while servers were silent](bug-status-was-healthy-with-silent-servers.md) | fixed | On a healthy cluster `gimbal status` asks twice or more, and takes at least one report interval, 100 ms, longer. |
| W11 | [A move that had been repeated said that it had moved slots to a dead server](bug-a-repeated-move-said-moved-to-a-dead-server.md) | fixed | none |
| W12 | [`gimbal shutdown` exited with 0 although a server had crashed in it and was running again](bug-shutdown-forgot-a-server-that-crashed.md) | fixed | none |
| W13 | [A rebuilt map had another order of keys, so a backup skipped keys and a large slot never recovered](bug-a-rebuilt-map-had-another-order-of-keys.md) | fixed | format 4 adds the former number to a map's update; servers of format 3 must be restarted once more if a newer coordinator rebuilds the map |
| W14 | [An import left keys out if the Redis Cluster had no HELLO](bug-an-import-took-an-old-cluster-for-one-server.md) | fixed | two more requests to a source that has no `HELLO`, whose user must be allowed `INFO` or `CLUSTER SLOTS` |
| W14 | [An import exited with 0 although it had left keys out](bug-import-left-keys-out-without-a-word.md) | fixed | the source's user must be allowed `CLUSTER NODES` on a cluster, and `INFO` or `SELECT` |
| W15 | [The documented restore after a loss revived deleted keys in undamaged slots](bug-restore-after-a-loss-revived-deleted-keys.md) | fixed | none |
| W16 | [After a power cut, `gimbal status` showed stale disks as fresh](bug-status-showed-stale-disks-as-fresh.md) | fixed | a shard shows one time, its oldest slot's, so its other slots may be newer than it says |
| W17 | [Through the proxy, the repeat of an answered `SETV … ONCE` got `OOM`](bug-a-users-name-was-wrapped-in-another.md) | fixed | such a write has no `SINCE` unless its caller gives one, so an owner that is filling pulls its outcome first |
| W18 | [FLUSHALL and SCAN missed a slot that moved between two primaries' turns](bug-sweeps-missed-slots-that-moved.md) | fixed | a scan may list keys twice after a move; a sweep begins with a round trip to the coordinator |
| W18 | [Sweeps passed over the keys of a server that restarted before its failover](bug-sweeps-passed-over-a-server-that-restarted-at-once.md) | fixed | a restarted server refuses `DBSIZE` with `TRYAGAIN` until the process before it has been declared down |
| W19 | [`CLUSTER INFO` said ok while no slot could serve](bug-cluster-info-said-ok-with-no-slot-serving.md) | fixed | A client that insists on `cluster_state:ok` does not connect while no slot serves. |
| W20 | [`gimbal check` skipped keys and said "durable"](bug-check-skipped-keys.md) | fixed | none |
| W21 | [`gimbal check` passed a recording that had lost its end](bug-check-passed-a-short-recording.md) | fixed | recordings have a new format, and older ones are refused |
| W22 | [`gimbal check` passed a store that refused nearly everything](bug-check-passed-a-store-that-refuses.md) | fixed | a run with more faults than the 2 s are promised for now needs `--allow-outages` |
| W23 | [`gimbal check` missed the outage of a small tablet, and a refused repeat](bug-check-missed-a-narrow-outage.md) | fixed | during an outage a recorder sends up to 640 more requests a second |
| S1 | [One TLS hello froze any process](bug-one-tls-hello-froze-a-process.md) | fixed | a client must offer X25519, P-256 or P-384, and may list at most 256 ciphers, groups or signatures |
| S2 | [One HELLO with thousands of AUTHs got servers declared down](bug-one-hello-got-servers-declared-down.md) | fixed | `HELLO` refuses an option that is given twice |
| S3 | [Costly requests on multiplexed connections stalled a shard](bug-multiplexed-costly-requests-stalled-a-shard.md) | fixed | an allocation or two whenever a task enters a lane, which is not measured; a connection may have only 16 unanswered requests while its shard has 65,536 |
| S4 | [`gimbal local up` ran another user's code](bug-local-up-ran-another-users-code.md) | fixed | `local up` and `local down` refuse a folder that another user owns or can write |
| S5 | [Commands inside a TLS hello or an HTTP request were run](bug-other-protocols-ran-commands.md) | fixed | an inline command must begin with text, and may not look like an HTTP request line |
| S6 | [The admin commands accepted another host's certificate](bug-admin-commands-accepted-another-hosts-certificate.md) | fixed | a certificate that names its host only as its common name is refused |
| S7 | [A stranger passed for a peer by reflecting its handshake](bug-a-stranger-reflected-the-peer-handshake.md) | fixed | none |
| S8 | [Strangers got logged-in clients evicted](bug-strangers-got-users-evicted.md) | fixed | none |
| S9 | [A web page could empty a local cluster's etcd](bug-a-web-page-emptied-the-local-etcd.md) | fixed | `etcdctl` needs the certificate in the cluster's `secrets` folder, even without `--secure` |
| H1 | [Pings starved the failover of thousands of tablets](bug-pings-starved-the-failover-of-many-tablets.md) | fixed | the pager's threads compete with the shards as batch threads, whose effect on latency is not measured; a server logs at most 256 tablets for each map |
| H4 | [Stopping half of the servers after a drain stopped failovers for good](bug-scaling-in-stopped-failovers.md) | fixed | none |
| H5 | [Pulls that waited in a queue began their slots again, for ever](bug-pulls-that-wait-begin-again.md) | fixed | a slot that was begun at a donor which is cut off, but not down, waits about 1 s instead of 0.3 s before it goes to another; the effect on the speed of moves is unmeasured |
| H6 | [A repair crawled on servers under a CPU quota](bug-repair-crawls-under-a-cpu-quota.md) | fixed | one more field in `Echo`, which format 3 does without; the effect on requests during such a repair is unmeasured |
| H7 | [A full cluster stayed at two copies after all its servers were back](bug-full-cluster-stays-at-two-copies.md) | fixed | unmeasured; a repair may now take a server that only makes room beyond 90% |
| H8 | [Interrupted fills piled up their copies, and the repair never ended](bug-interrupted-fills-piled-up-their-copies.md) | fixed | on a server that is over half full, a part that is pulled beside an unfinished copy also erases records of that copy, in the same turn. That was not measured. |
| H10 | [A drain moved a tablet that the same round had already moved](bug-a-drain-moved-a-tablet-twice.md) | fixed | none |
| H11 | [A wide move deposed every coordinator](bug-a-wide-move-deposed-every-coordinator.md) | fixed | none |
| H12 | [A wide move made a transaction that etcd refused](bug-a-wide-move-was-too-large-for-etcd.md) | fixed | such a move may write the map in parts, which takes a few more transactions; no format changes |
| H13 | [The cleaner stalled the survivors of a crash](bug-the-cleaner-stalled-the-survivors-of-a-crash.md) | fixed | on a nearly full server, very large writes in every turn may outrun the cleaner and get `OOM` for a moment; not measured |
| H14 | [Keys in the order of a scan stalled all three copies](bug-keys-in-scan-order-stalled-all-copies.md) | fixed | a slot with crowded keys searches a tree for each lookup, and merges bulk data more slowly; not measured |
| H15 | [Expired keys kept a server full](bug-expired-keys-kept-a-server-full.md) | fixed | every 3 s, a slot with any expired record has the descriptors of all its segments read in the background; not measured |
| H16 | [A server refused to start on the files of its clean stop](bug-a-clean-stop-did-not-load-again.md) | fixed | a shard rewrites its files when the server's files might no longer load, and a stop waits for that, at up to 200 MB/s for each shard |
| H18 | [The descriptors of segments were neither counted nor freed](bug-descriptors-of-segments-were-never-freed.md) | fixed | a slot with very many tiny segments has its records copied once more in the background; not measured |
| H19 | [Writes that had been given up filled the proxy's memory](bug-abandoned-writes-filled-the-proxys-memory.md) | fixed | none |
| H20 | [Files grew without bound during a move](bug-files-grew-without-bound-during-a-move.md) | fixed | a filling shard sweeps faster than 25 MB/s if it logs faster; a shard whose stream is over three times its data sweeps up to 1 MiB in each turn, even when it is busy; the effect on latency is not measured |
| H21 | [A long pipeline hung for ever](bug-a-long-pipeline-hung-for-ever.md) | fixed | a client that goes on sending and reads nothing is closed when the clients' memory is spent |
| H22 | [A proxy never found servers that came back with fewer threads](bug-a-proxy-never-found-servers-with-fewer-threads.md) | fixed | none |
| H23 | [`gimbal recover` refused to go on after a server had failed in it](bug-recover-could-not-be-run-again.md) | fixed | none |
| H24 | [A proxy stayed at a server's old address](bug-a-proxy-stayed-at-a-servers-old-address.md) | fixed | none |
| H25 | [Several new servers with wrong addresses passed for a firewall](bug-several-wrong-addresses-passed-for-a-firewall.md) | fixed | if neither of two servers with one address has tablets, the one that is right gets none either until the other is mended |
| H27 | [No server could connect to a distant coordinator](bug-a-distant-coordinator-was-never-reached.md) | fixed | after a long cut a server may take 0.6 s instead of 0.3 s to reach a coordinator again |
| P3 | [The proxy held requests for 3 s](bug-the-proxy-held-requests-for-3-s.md) | fixed | a request that waits between 1.8 and 3 s now gets an error by default, where it got its result |
| P4 | [The proxy's timeout began anew for what had waited to be parsed](bug-the-proxys-timeout-began-anew.md) | fixed | an `MGET` of many small values that takes longer than the timeout now has errors for its last keys, even without a fault |
| P6 | [A full cluster refused deletions that came through the proxy or the library](bug-a-full-cluster-refused-deletions-through-the-proxy.md) | fixed | at a full server a deletion can take two round trips, and is then `UNCERTAIN` if its reply is lost, where it would have been repeated |
| P7 | [A crowd that read large values shut another client out of the proxy](bug-a-crowd-shut-a-client-out-of-the-proxy.md) | fixed | through the proxy, a reply of over 64 KiB or a costly command takes one more round trip, and there is a second connection to each server; `CLIENT CAPA` has a new word |
| P10 | [Reads of large values were refused in a move without a fault](bug-late-priority-pulls-are-thrown-away.md) | fixed | fewer bulk pulls are in flight while records are larger than the pulls; unmeasured |
| P11 | [Servers that had long gone delayed a client's failover](bug-retired-servers-delayed-a-failover.md) | fixed | none |
| P12 | [A restarted server redirected clients to itself](bug-a-restarted-server-redirected-to-itself.md) | fixed | none |
| P13 | [A stopping proxy reset connections with replies unsent](bug-a-stopping-proxy-reset-its-connections.md) | fixed | a proxy whose clients are connected takes at least 100 ms to stop |
| P14 | [The proxy hid CLUSTERDOWN](bug-the-proxy-hid-clusterdown.md) | fixed | a write to a lost slot that is on its way at the timeout is `UNCERTAIN` rather than `TRYAGAIN` |
| P15 | [The balancer kept seating a limping server](bug-a-limping-server-was-seated-again.md) | fixed | copies share a zone for as long as the only server of another limps |
| P16 | [A scan was refused beside another client's large write](bug-a-scan-was-refused-beside-a-large-write.md) | fixed | none |
| P17 | [A backup failed during a capped move](bug-a-backup-failed-during-a-capped-move.md) | fixed | a backup or a flush waits for as long as an owner is filling a slot, with no limit |
| P18 | [`gimbal shutdown` reported a loss while a server was still saving](bug-shutdown-reported-a-loss-that-was-none.md) | fixed | none |
| P19 | [SIGHUP adopted an expired certificate](bug-a-reload-adopted-an-expired-certificate.md) | fixed | a process does not start with a certificate that has expired or is not valid yet |
| P19 | [A reload adopted a chain whose issuer had expired](bug-a-reload-adopted-an-expired-issuer.md) | fixed | none |
| P20 | [A legal token or address locked the operator out](bug-legal-credentials-locked-the-operator-out.md) | fixed | none |
| P21 | [A returning server was recalled across a cut link](bug-recalled-across-a-cut-link.md) | fixed | members also ping a former member that has returned |
| P22 | [A copy bounced between full servers](bug-a-copy-bounces-between-full-servers.md) | fixed | a copy may now stay on a server that is a little fuller than another, by at most the 5% that repairs allow, and for 7 s if it has stalled |
| P23 | [Servers without the command `ONCE` refused the library's writes](bug-older-servers-refused-the-librarys-writes.md) | fixed | at such a server these writes take two round trips, and one whose reply is lost is `kUncertain` |
| P24 | [A name that did not resolve stalled failovers and commands](bug-a-silent-name-stalled-http-calls.md) | fixed | a name that has moved costs one more failed call |
| P25 | [A capped move holds up a rebalance and a drain](bug-a-capped-move-holds-up-a-rebalance-and-a-drain.md) | fixed | one more request to the coordinator for each round of a rebalance |
| P25 | [Capped moves starved a drain](bug-capped-moves-starved-a-drain.md) | fixed | a shard may take part in two of the balancer's copies beside any number of capped moves; the effect on latency is unmeasured |
|  | [A backup chased expiring fields and keys](bug-a-backup-chased-expiring-fields.md) | fixed | none measured |
|  | [In a recovery a backup frees its copy although the other backup has none](bug-a-backup-freed-its-copy-while-the-other-had-none.md) | fixed | two backups without room, whose disks are too old for just the changes, both wait |
|  | [A backup redirected reads of keys that had just expired](bug-a-backup-redirected-reads-of-expired-keys.md) | fixed | format 4 has two more messages, `ExpiryWanted` and `ExpiryRefused`; such a read is held for a round trip or two, and for 500 ms if the owner does not answer |
|  | [A backup through a proxy failed, and blamed the owners](bug-a-backup-through-a-proxy-failed.md) | fixed | none |
|  | [A backup with a closed standard error was corrupt](bug-a-backup-with-closed-stderr-was-corrupt.md) | fixed | none |
|  | [After several power cuts, a backup's loaded copies blocked its own fill](bug-a-backups-loaded-copies-blocked-its-fill.md) | fixed | a backup that lacks memory in a recovery frees its loaded copies of a whole tablet at once, and not slot by slot |
|  | [A new member with a blank disk makes a recovery refuse](bug-a-blank-new-member-makes-recover-refuse.md) | fixed | a server that has joined has one small file, even if it never had a copy |
|  | [One broken link left copies on two machines](bug-a-broken-link-left-copies-on-two-machines.md) | fixed | none |
|  | [A broken link put new writes on two machines, with every server shown as up](bug-a-broken-link-put-new-writes-on-two-machines.md) | fixed | while the link is broken, the third machine owns every tablet and answers every read, and moves and drains wait; not measured |
|  | [A burst of TLS handshakes held connected users up](bug-a-burst-of-handshakes-held-users-up.md) | fixed | one more descriptor for each event loop, and a few more system calls for each TLS connection; not measured |
|  | [A burst of writes left long files, or got a shutdown refused](bug-a-burst-of-writes-left-long-files-or-refused-a-shutdown.md) | fixed | after such a burst a clean stop takes one round of sweeps longer, at up to 200 MB/s for each shard; `gimbal shutdown` takes 10 s to refuse a disk that hangs |
|  | [One busy writer stopped expiry in its tablet](bug-a-busy-writer-stopped-expiry.md) | fixed | on a server that is over about 60% full, expiry can take more CPU time, and up to 16 steps of a saturated shard's turn; the effect on p99 is unmeasured |
|  | [A cancel silently left waves at the target](bug-a-cancel-left-arrived-waves.md) | fixed | A cancel may be told to try again for the few milliseconds in which a wave arrives, which the command does by itself. |
|  | [A cancel put copies on two machines](bug-a-cancel-put-copies-on-two-machines.md) | fixed | none |
|  | [A cancel waited for a later move](bug-a-cancel-waited-for-a-later-move.md) | fixed | none |
|  | [A cancelled drain stayed paused, and hung the next](bug-a-cancelled-drain-stayed-paused.md) | fixed | none |
|  | [A cancelled drain sent only one step back](bug-a-cancelled-drain-went-on.md) | fixed | none |
|  | [A cancelled move put two copies on one machine](bug-a-cancelled-move-put-two-copies-on-one-machine.md) | fixed | none |
|  | [A capped move keeps a server that was told to stop](bug-a-capped-move-keeps-a-leaver.md) | fixed | none |
|  | [A client that was polled seldom never connected to a name](bug-a-client-that-polled-seldom-never-connected.md) | fixed | none |
|  | [A comment at the top of a file became the token](bug-a-comment-became-the-token.md) | fixed | a cluster whose peer secret was such a comment needs a shutdown to change it |
|  | [`FLUSHALL` said `OK` and deleted nothing, if the proxy's login had key patterns](bug-a-confined-proxy-says-ok-to-flushall.md) | fixed | see the later fix |
|  | [A user with key patterns could run `SLOWLOG LEN`](bug-a-confined-user-ran-slowlog-len.md) | fixed | none |
|  | [A coordinator that slowed down by degrees kept its place](bug-a-coordinator-that-slowed-by-degrees-kept-its-place.md) | fixed | an etcd that slows down by degrees costs two or three takeovers, as a sudden slowdown does; when etcd was slow for every coordinator, a tester saw 5 to 8 claims before the elections settled |
|  | [A copy that got no data waited for ever](bug-a-copy-that-got-no-data-waited-for-ever.md) | fixed | a field in each report. If the fault is the donors', or one record takes over 10 s to arrive, a sound filler is replaced and loses what it had copied; not measured |
|  | [A copy that had not begun kept its room, while writes got `OOM`](bug-a-copy-that-had-not-begun-kept-its-room.md) | fixed | that third copy can come later |
|  | [A SLOTCOUNT behind many pending writes was not woken](bug-a-count-behind-many-writes-was-not-woken.md) | fixed | none |
|  | [A crash in a catch-up stops all writes](bug-a-crash-in-a-catch-up-stops-all-writes.md) | fixed | an old copy is now also thinned beside one complete member, so a third crash in that time leaves only a salvage; time not measured |
|  | [A crash stopped relayed reads of other tablets](bug-a-crash-stopped-relayed-reads.md) | fixed | a shard may await one large reply from each server, where it awaited one in all |
|  | [A crowd of FLUSHALLs made each wait for all the others](bug-a-crowd-of-flushes-had-no-bound.md) | fixed | a `FLUSHALL` that arrives during another's sweep waits for that one to end |
|  | [A cursor was invalid on another connection](bug-a-cursor-was-invalid-on-another-connection.md) | fixed | ruby-redis's scans again miss a primary that leaves |
|  | [A cut between two zones passed for a disruption](bug-a-cut-between-two-zones-passed-for-a-disruption.md) | fixed | links that all end in one zone or in two machines are replaced after about 0.8 s of silence, where they used to get 5 s, so a full link between two zones can now cause a repair. Not measured on a congested network |
|  | [The largest ONCE request broke the proxy's shared connection](bug-a-date-made-a-request-too-large.md) | fixed | a request within 14 bytes of 8 MiB, for each undated name in it, is refused by the proxy though a server takes it |
|  | [While no new epoch could start, a dead owner's last acknowledged writes were on no disk](bug-a-dead-owners-last-writes-are-on-no-disk.md) | fixed | entries that are pending at a seal, an install, a sweep or a stall are written more than once, and those of a seal or an install are copied during the handover's pause; not measured. No format's number changed. |
|  | [One user's deeply nested reply broke the proxy for all](bug-a-deep-reply-broke-the-proxy-for-all.md) | fixed | none |
|  | [After a recovery, a DEL of 32,000 hashes was refused](bug-a-del-of-many-hashes-is-refused-after-a-recovery.md) | fixed | a DEL of over about 900 hashes leaves the others' notes, of 24 bytes each, until they expire |
|  | [A deleted collection kept its memory beside a busy backup](bug-a-deleted-collection-kept-its-memory.md) | fixed | not measured |
|  | [A deletion that was acknowledged in a recovery seemed to be lost](bug-a-deletion-in-a-recovery-seemed-lost.md) | refuted | none |
|  | [A drain that was given in a restart was forgotten](bug-a-drain-in-a-restart-was-forgotten.md) | fixed | the operator repeats the drain after the restart; nothing on the request path |
|  | [A drain never ended beside repairs](bug-a-drain-never-ended-beside-repairs.md) | fixed | a drain's one copy can share a shard with repairs; not measured |
|  | [A drain said that the server was empty when etcd was lost](bug-a-drain-said-empty-when-etcd-was-lost.md) | fixed | one more request for the status before a drain that waits; not measured |
|  | [A drained server was filled again after a shutdown](bug-a-drained-server-was-filled-again.md) | fixed | a server that is drained, killed and started again needs `gimbal drain --cancel` before it takes data |
|  | [A dry run against a coordinator of 0.1.0 really accepted the loss](bug-a-dry-run-against-0-1-0-accepted-the-loss.md) | fixed | an admin command makes one more call before its first question, and none but `shutdown` works with a coordinator of 0.1.0 |
|  | [One fast clock made "whole as of" too late](bug-a-fast-clock-dated-a-loss.md) | fixed | none |
|  | [A crash or a SIGTERM in a copy-first move put two copies on one machine](bug-a-fault-in-a-move-put-two-copies-on-one-machine.md) | fixed | what the move had copied to the member that is passed over is copied again, to another machine; unmeasured |
|  | [A fill that never heard its size took the room to serve](bug-a-fill-never-heard-its-size.md) | fixed | none |
|  | [CLUSTER SHARDS called a filling replica online](bug-a-filling-replica-was-called-online.md) | fixed | a client that heeds `health` does not read from that replica until it has its copies |
|  | [A firewall in front of one server hung a rolling restart](bug-a-firewall-hung-a-rolling-restart.md) | fixed | none |
|  | [A third machine behind a firewall gets no copies back](bug-a-firewalled-third-machine-got-no-copies-back.md) | fixed | such a server's copies are all begun at once, as in a repair; not measured |
|  | [`FLUSHALL` said `OK` and left keys, if only some servers confined the proxy's login](bug-a-flush-missed-keys-that-one-server-hid.md) | fixed | at a server of 0.2.0, each step of a flush's scan takes two round trips; not measured |
|  | [A FLUSHALL through the proxy never ended, and outlived its client](bug-a-flush-through-the-proxy-never-ended.md) | fixed | a client that closes its sending half gets `UNCERTAIN` if the flush takes over one more timeout |
|  | [After `SCRIPT FLUSH` at the proxy, `EVALSHA` still ran inside `MULTI`](bug-a-flushed-script-ran-in-a-transaction.md) | fixed | one more lock for an `EVALSHA` of an unknown script; not measured |
|  | [A forced drain waited out a maintenance](bug-a-forced-drain-waited-out-a-maintenance.md) | fixed | not measured; nothing on the request path |
|  | [A client that was forked during a look-up never reached a server](bug-a-fork-during-a-lookup-hung-the-child.md) | fixed | `fork()` waits for look-ups that are running: with a silent name server, for the resolver's timeout |
|  | [A forked child went on with its parent's FLUSHALL](bug-a-forked-child-went-on-with-a-flush.md) | fixed | none |
|  | [A parent was told that a write was not applied, though its child had applied it](bug-a-forked-parent-was-told-not-applied.md) | fixed | a write that is unfinished at a `fork()` and then fails is `kUncertain` in the parent too |
|  | [A proxy that was frozen with its clock applied a write twice](bug-a-frozen-proxy-applied-a-write-twice.md) | fixed | that of [the floor](../a-floor-under-forgotten-outcomes.md) |
|  | [A full disk missed the file of its own failed try](bug-a-full-disk-missed-its-own-retry.md) | fixed | none |
|  | [A server did not load its own files with the memory that it had](bug-a-full-server-did-not-load-its-own-files.md) | fixed | a load that does not fit at first is repeated, one shard at a time and in up to 64 passes; so a `--memory` that really is too small is refused later. Neither time was measured |
|  | [A full server refused HDEL in a hash that 0.1.0 stored](bug-a-full-server-refused-hdel-of-an-old-hash.md) | fixed | while a member has under 4 MiB of room, each such HDEL rewrites the whole hash |
|  | [After a recovery, a full server refused reads of hashes](bug-a-full-server-refused-reads-after-a-recovery.md) | fixed | each hash that a recovery brought back can take a full server 24 bytes further |
|  | [A third machine that was over 90% full did not get all its copies back after a restart](bug-a-full-third-machine-never-gets-all-its-copies-back.md) | fixed | availability: parting copies may fill the third machine's servers to 98.8%, and writes then soon get `OOM` |
|  | [A handover waited out the promises of members that another could reach](bug-a-handover-waited-for-members-in-its-peers-reach.md) | fixed | `Seal` and `Sealed` have one more field, in format 7. If those members are really lost, and the new owner is not the one that is left, the install comes up to 150 ms later; writes start no later |
|  | [A huge hash in the source stalled an import](bug-a-huge-hash-stalled-an-import.md) | fixed | a reply of over 4 MiB may be noticed late, by the time that it takes to parse |
|  | [A hung disk made a full cluster refuse overwrites](bug-a-hung-disk-stopped-overwrites.md) | fixed | not measured |
|  | [A large hash dropped writes after the clocks were put right](bug-a-large-hash-remembered-a-wrong-time.md) | fixed | the first such write erases the fields that expired too soon; if they are more than a request may erase, it gets an error until they are purged |
|  | [A late key failed the rest of an MGET](bug-a-late-key-failed-the-rest-of-an-mget.md) | fixed | not measured; a connection may now hold up to its 1 MiB in small replies |
|  | [A donor whose disk came back could exit with a stream that did not end as closed](bug-a-late-pull-spoiled-a-closed-stream.md) | fixed | none |
|  | [A stopping server left though a draining one could take its copies](bug-a-leaver-did-not-count-a-draining-server.md) | fixed | the map has one more field for a server, in format 7 |
|  | [A server never exited after SIGTERM, though there was room](bug-a-leaver-never-found-the-room.md) | fixed | a SIGTERM may take the others' room to serve, as a repair does, so in a cluster that only just fits writes can get `OOM` where the server used to stay; not measured |
|  | [A leaver whose disk had failed kept the last copy to itself](bug-a-leaver-with-a-failed-disk-gave-nothing.md) | fixed | none |
|  | [`accept-loss` gave up a server that was loading](bug-a-loading-server-was-given-up.md) | fixed | a recovery waits for every load, and for 3 s after a loading server was stopped |
|  | [The longest MGET was refused when its keys had just expired](bug-a-long-mget-of-expired-keys-is-refused.md) | fixed | such a request can hold its shard for an estimated 38 ms at once, and not 30 |
|  | [`accept-loss` dropped a slot's older keys while a live server was catching it up](bug-a-loss-skipped-a-slot-that-was-being-caught-up.md) | fixed | the decider of a loss asks again, without a pause, until that server has moved its records |
|  | [One server's packet loss made the coordinators depose each other](bug-a-lossy-server-made-coordinators-trade-places.md) | fixed | for up to 30 s after a server's second silence, no standby takes over for its sake; a note is rewritten each second while a stand-in waits |
|  | [A lost name server held up a failover](bug-a-lost-name-server-held-up-a-failover.md) | fixed | each coordinator looks up the name of each member of etcd every 2 s |
|  | [One lost priority pull doubled the wait for the next donor too](bug-a-lost-pull-slowed-the-next-donor.md) | fixed | a slow link takes one more timeout before the wait grows |
|  | [A machine that was lost in a restart was waited for](bug-a-machine-lost-in-a-restart-was-waited-for.md) | fixed | a restarting server whose last report is lost has its data copied until it begins to load; so has one that stopped under a coordinator of 0.2.0, if every coordinator is then started anew, until it is back |
|  | [A minority counted itself as half of the servers](bug-a-minority-counted-itself-as-half.md) | fixed | with no coordinator, and half of the listed servers down already, one more failure stops the rest |
|  | [With one file missing, a server deleted the others](bug-a-missing-file-cost-the-others.md) | fixed | such a folder is not shortened until its slots are repaired or recovered |
|  | [A user's line without a password took its next word for it](bug-a-missing-password-became-the-next-word.md) | fixed | a password may no longer begin with `~` |
|  | [A move across a link that was known to be broken paused its slots](bug-a-move-across-a-known-cut-paused.md) | fixed | none |
|  | [A move between two shards of a server stopped reads beside a silent member](bug-a-move-between-shards-stopped-reads.md) | fixed | 64 KiB for each server |
|  | [A move to a backup's neighbour could not be given again](bug-a-move-could-not-be-given-again.md) | fixed | none |
|  | [A move in waves lost the room that it was promised](bug-a-move-in-waves-lost-its-room.md) | fixed | a paused move keeps writes out of the room for its remaining waves |
|  | [A move between throttled servers on a very slow link can eject sound members](bug-a-move-on-a-very-slow-link-ejects-members.md) | fixed | none |
|  | [A move that was sent on to a second target kept restarted servers unready](bug-a-move-that-was-sent-on-kept-servers-unready.md) | fixed | while copies that share a machine are being parted, a move that would drop an unfinished copy from the third machine is refused |
|  | [One part of a move waited for another, which waited for its memory](bug-a-move-waited-for-its-own-memory.md) | fixed | in a move that lacks memory, clients may have to load the map more than once |
|  | [A move could be confirmed before its record was in etcd](bug-a-move-was-confirmed-before-its-record-was-written.md) | fixed | A decision with more notes than one transaction takes is confirmed a transaction or more later. |
|  | [A move said `done` though its target did not own the range](bug-a-move-was-done-without-its-slots.md) | fixed | none |
|  | [A new copy could be loaded with a commit point and no epoch](bug-a-new-copy-was-saved-without-an-epoch.md) | fixed | none |
|  | [`gimbal recover` missed a new server's disk](bug-a-new-servers-disk-was-missed.md) | fixed | a server with an empty folder joins one sync and one report later, or 1.5 s later if its disk hangs |
|  | [A new server with a wrong address kept its copies if the coordinator changed](bug-a-newcomer-keeps-its-copies-after-a-takeover.md) | fixed | one more note in etcd, `newcomers`, which a coordinator of format 3 ignores |
|  | [A paused server left its tablets, but never restarted](bug-a-paused-server-left-but-never-restarted.md) | fixed | none |
|  | [A pipeline was sent to two owners](bug-a-pipeline-was-sent-to-two-owners.md) | fixed | one more redirection for a connection that was redirected in the last 0.3 s, if its slot has moved on; about 160 bytes for each such slot. Not measured |
|  | [A pipeline went on behind a refused command, which the library then repeated](bug-a-pipeline-went-on-behind-a-refusal.md) | fixed | after `TRYAGAIN`, a connection's other commands in that slot may be refused for 0.3 s more, and with ioredis its caller sees that; the work for each request was not measured |
|  | [A purge of fields stopped the expiry of other slots](bug-a-purge-stopped-the-round-of-expiry.md) | fixed | none measured |
|  | [A purge of fields took all of its tablet's log](bug-a-purge-took-all-of-the-log.md) | fixed | upkeep has at most 1 MiB in a log, where it could have 2 MiB |
|  | [A raised `max-rate` left a user locked out](bug-a-raised-max-rate-left-a-user-locked-out.md) | fixed | none |
|  | [A rebuilt map issued a lost slot's versions again](bug-a-rebuilt-map-issued-a-lost-slots-versions-again.md) | fixed | such a loss uses an eighth of the epochs that are left, for every slot |
|  | [A rebuilt map took the shortest log, and lost a write that had been shown](bug-a-rebuilt-map-took-the-shortest-log.md) | fixed | a write that got no answer takes effect more often after etcd is lost |
|  | [A recovery dropped one branch of forked logs](bug-a-recovery-dropped-a-branch-of-forked-logs.md) | fixed | a span has one more field, in format 7. With servers of format 6, which lack it, `gimbal recover` can take logs for forked that are not, and ask for `gimbal accept-loss` |
|  | [A recovery held the coordinator for seconds](bug-a-recovery-held-the-coordinator-for-seconds.md) | fixed | none; it does less work |
|  | [A recovery joined copies across a gap](bug-a-recovery-joined-copies-across-a-gap.md) | fixed | `gimbal recover` refuses a gap, and `gimbal accept-loss` salvages the writes above it |
|  | [A recovery left slots on one disk for seconds](bug-a-recovery-left-slots-on-one-disk.md) | fixed | `gimbal recover` returns only when all three copies are saved, and members that lack the room for two copies wait for each other's disks. Slots serve as early as before. It was not measured at scale |
|  | [A recovery on slow disks left a slot on no disk at all](bug-a-recovery-on-slow-disks-left-a-slot-on-none.md) | fixed | while no member's disk has saved a tablet, `gimbal recover` waits, and members that lack the room for a second copy do not begin theirs. If the decider's disk hangs for good, that lasts until its server is stopped. Slots serve as early as before |
|  | [A recruit is never seated around a hub](bug-a-recruit-is-never-seated-around-a-hub.md) | fixed | a recruit that is the hub owns its tablets while it fills, so their requests wait for priority pulls; not measured |
|  | [After an upgrade, a refused cancel named a move that could not be cancelled](bug-a-refused-cancel-named-a-move-that-could-not-be-cancelled.md) | fixed | none |
|  | [A flush that the proxy's login may not run was answered late, or with `UNCERTAIN` or `OK`](bug-a-refused-flush-crawled-or-said-uncertain.md) | fixed | none beyond that of the linked fix |
|  | [A new server that was refused locked 0.1.0 out of its files](bug-a-refused-server-locked-the-old-program-out.md) | fixed | in the upgrade from 0.1.0, a server that is stopped between its first report and its first map comes back as after a crash |
|  | [A relayed read gave an older value than the read before it](bug-a-relayed-read-passed-a-read-of-a-pending-entry.md) | fixed | such a read waits for its connection's earlier requests |
|  | [A relayed `EXEC` was run unchecked](bug-a-relayed-transaction-was-not-checked.md) | fixed | a relayed transaction is parsed once more; not measured |
|  | [A server may refuse writes for a repair that cannot end](bug-a-repair-takes-the-room-to-serve.md) | fixed | a flag in the map. While the servers are too small for three copies of everything, some tablets that could have had their third copy do not get it. |
|  | [A repeat behind a pipeline outlived the proxy's pause](bug-a-repeat-behind-a-pipeline-outlived-a-pause.md) | fixed | after a pause of over 8 s, a connection's own `ONCE` writes get `UNCERTAIN` until it has caught up, which takes at least a second or two |
|  | [A repeat that waited behind its client's unread replies was applied twice](bug-a-repeat-waited-behind-unread-replies.md) | fixed | a connection that is [over 1 MiB ahead](bug-a-busy-connections-fresh-writes-were-too-old.md) of the proxy for 8 s on end gets `UNCERTAIN` for its own `ONCE` writes until the proxy has caught up |
|  | [A repeat was invited behind a later write](bug-a-repeat-was-invited-behind-a-later-write.md) | fixed | a write that changed nothing and then times out gets `UNCERTAIN` for `TRYAGAIN`, and so does a read with a later write behind it. A write that is pipelined behind a request in its slot takes a place in a hash table, which cost nothing that we could measure |
|  | [A restore or an import that repeated a write undid a later one](bug-a-repeated-load-undid-a-later-write.md) | fixed | each named write keeps a `ONCE` outcome in memory for 75 s, which added 5.8% to an import of 800,000 small keys from Redis, and adds more to one from a file, where each command has its own. The outcomes of a long file can fill a small cluster, so that other clients get `OOM` too until they expire; a file that nearly filled it took 81 s instead of 14 s. Through a proxy, a file is imported at least five times more slowly. An import that does not fit says so up to two minutes later. A tool stops if it cannot learn an outcome within 50 s, or at any unknown outcome once it has met `OOM` |
|  | [A move that had been repeated or overtaken could not be cancelled](bug-a-repeated-move-could-not-be-cancelled.md) | fixed | a move's record in etcd has one more field, and an overtaken move's record is kept for as long as any of its tablets moves. A move that a later one sent elsewhere now exits with 1. |
|  | [A filler whose log was behind asked in a loop](bug-a-replaced-filler-asked-in-a-loop.md) | fixed | a fill rests for 20 ms each time that a slot's sweep ends too early, from the seventeenth time on |
|  | [A replaced owner that was full answered `OOM` to the repeat of an applied write](bug-a-replaced-owner-refused-a-repeat.md) | fixed | a full owner that cannot reach a backup holds writes and says `TRYAGAIN`, where it said `OOM` at once |
|  | [A replica relayed a pipeline's reads singly](bug-a-replica-relayed-a-pipeline-singly.md) | fixed | a relayed read and its reply have one more field; not measured |
|  | [After a reset, a pipeline's later writes were applied without the earlier ones](bug-a-reset-dropped-the-start-of-a-pipeline.md) | fixed | none |
|  | [A restart of the third machine left new writes on two](bug-a-restart-of-the-third-machine-left-writes-on-two.md) | fixed | on three machines, `gimbal restart` no longer takes a whole machine; nothing on the request path |
|  | [A restart seated stand-ins on two machines](bug-a-restart-seated-stand-ins-on-two-machines.md) | fixed | The neighbour of a server that is away holds all of the new writes to its tablets. |
|  | [A rolling restart waited for an unrelated capped move](bug-a-restart-waited-for-a-capped-move.md) | fixed | none |
|  | [A new server with a wrong address kept its copies if it was restarted](bug-a-restarted-newcomer-kept-its-copies.md) | fixed | none |
|  | [A restarted server freed its copy before there was another](bug-a-restarted-server-freed-the-third-copy.md) | fixed | if even the changes do not fit beside the old copy, and no other server has room, the tablet does not settle until there is room |
|  | [A restarted server has no room for its changes](bug-a-restarted-server-has-no-room-for-its-changes.md) | fixed | if three servers are lost during such a catch-up, the old copy is only salvaged, and not served; time not measured |
|  | [A plain restore kept a key whose saved record had expired](bug-a-restore-kept-a-key-whose-saved-record-had-expired.md) | fixed | one more lookup for each expired record. A plain restore now deletes a key that was written after the backup, if the backup's record of it has expired; `--keep-newer` keeps it |
|  | [The restore of a salvage lost a renamed collection](bug-a-restore-lost-a-renamed-collection.md) | fixed | a small record in a backup for each large collection |
|  | [A restore of etcd was noticed only in the next term](bug-a-restore-of-etcd-is-noticed-only-in-the-next-term.md) | fixed | two more calls to etcd around the first write after a failed call; not measured |
|  | [A restore went on after a recovery had taken its writes back](bug-a-restore-outlasted-a-recovery.md) | fixed | two more requests for each tablet that a tool writes to |
|  | [A restore of several files read an old backup again for each slot](bug-a-restore-reread-an-old-backup.md) | fixed | 24 bytes of memory for each slot of each frame |
|  | [With `--etcd-user`, the restore of etcd ended all failover](bug-a-restored-etcd-never-answered-an-old-token.md) | fixed | a login after every eight calls in a row that fail |
|  | [A full member that returned asked for the room to hold each slot twice](bug-a-returning-member-asked-for-twice-the-room.md) | fixed | none |
|  | [A server that returned revived the name of a torn slot](bug-a-returning-server-revived-a-name.md) | fixed | after a power cut, `gimbal status` shows the earlier names only once the recovery has begun. A name can end early if all of the slot's members crash in turn and the coordinator is replaced too. |
|  | [A rolling upgrade under WAITAOF lost writes](bug-a-rolling-upgrade-under-waitaof-lost-writes.md) | fixed | none measured |
|  | [A salvage could hide a better backup](bug-a-salvage-can-hide-a-better-backup.md) | fixed | a restore of several files holds one slot of each in memory, and is not striped within a slot |
|  | [A salvage dropped the end of a list](bug-a-salvage-dropped-the-end-of-a-list.md) | fixed | jobs whose pops were all lost come back, as other lost deletions do |
|  | [A salvage lacked a slot's first writes](bug-a-salvage-lacked-a-slots-first-writes.md) | fixed | none |
|  | [A salvage shields an old backup's keys from a newer backup](bug-a-salvage-shields-an-old-backups-keys.md) | fixed | a command and a note for each file that has the newest of some key in a slot. Not measured |
|  | [A scan missed one of many names with one hash](bug-a-scan-missed-one-of-many-names-with-one-hash.md) | fixed | one SHA-256 of a name at each end of a step, only among such names; they may be given again |
|  | [A scan of the cluster became slow](bug-a-scan-of-the-cluster-became-slow.md) | fixed | none |
|  | [A script's error made libraries run it again](bug-a-scripts-error-made-libraries-run-it-again.md) | fixed | a script's own code that begins with `MOVED`, `ASK`, `READONLY` or `MASTERDOWN` gets a word in front |
|  | [A script's error said `APPLIED` though nothing was written](bug-a-scripts-error-said-applied.md) | fixed | none |
|  | [A script that had written answered "not applied"](bug-a-scripts-error-said-not-applied.md) | fixed | such an error has one more word than in Redis |
|  | [A script's known error became UNCERTAIN](bug-a-scripts-known-error-became-uncertain.md) | fixed | such an error is logged as an outcome even with no write. Not measured |
|  | [A script's own error became the reply to later commands](bug-a-scripts-own-error-answered-later-commands.md) | fixed | none |
|  | [A sealed log made `gimbal recover` refuse sound disks](bug-a-sealed-log-made-recover-refuse-sound-disks.md) | fixed | load reports have the ends of sealed logs; not measured |
|  | [A second shutdown reports a loss that did not happen](bug-a-second-shutdown-reports-a-false-loss.md) | fixed | a shutdown ends one write to etcd later |
|  | [A second start on an empty folder passed for the disk](bug-a-second-start-passed-for-a-disk.md) | fixed | `--auto-recover` waits for an operator if a member had saved nothing yet of a tablet that it had just been given |
|  | [A server did not start after several power cuts in a recovery](bug-a-server-does-not-start-after-cuts-in-a-recovery.md) | fixed | a load that finds such an image unfinished erases what it brought, and a load that does not fit at first reads the files twice more, also before it refuses; unmeasured |
|  | [A server at a new address owned slots, and was ready, before its name followed](bug-a-server-owned-slots-before-its-name-followed.md) | fixed | a rolling update waits for the name service at each server; a server that is shown as `unreachable` is never ready |
|  | [A cluster was not healthy while only its peers heard a server](bug-a-server-that-only-its-peers-heard-was-unhealthy.md) | fixed | `gimbal status` takes about 1.5 s longer while such a cut lasts |
|  | [A server took a certificate that no client accepts](bug-a-server-took-a-certificate-that-clients-refuse.md) | fixed | a server whose certificate does not name its `--host` no longer starts |
|  | [A server without a map said OK to FLUSHALL, and gave an empty scan](bug-a-server-without-a-map-said-ok-to-flushall.md) | fixed | the three commands get `TRYAGAIN` before `gimbal init`, as requests for keys do |
|  | [A shutdown in a move put copies on two machines](bug-a-shutdown-in-a-move-put-copies-on-two-machines.md) | fixed | none |
|  | [A shutdown during a recovery succeeded, and the restart needed an operator](bug-a-shutdown-in-a-recovery-needed-an-operator.md) | fixed | such a shutdown is now refused without `--force` |
|  | [A shutdown went ahead while a move's donors were out of reach](bug-a-shutdown-missed-donors-out-of-reach.md) | fixed | an unforced shutdown is also refused while three holders of a tablet are down and no member is complete, even if a live donor has all of it |
|  | [A silent seed was never named](bug-a-silent-seed-was-never-named.md) | fixed | none |
|  | [A capped move kept copies on two machines](bug-a-slow-move-kept-copies-on-two-machines.md) | fixed | Such tablets move at full speed, whatever `--max-rate` or a pause says. |
|  | [A small server takes over 1.1 times its memory](bug-a-small-server-passes-its-memory.md) | refuted | none |
|  | [After a stale answer from the name server, a sound server stayed unreachable](bug-a-stale-name-blamed-a-sound-server.md) | fixed | while two servers' dials lead to one place, the coordinator looks up both names, about twice a second |
|  | [After a stall, one wrong clock of three set deadlines](bug-a-stall-let-a-wrong-clock-set-deadlines.md) | fixed | if a live third machine is unheard after a start or a stall, and the other two clocks differ by over 10 ms, requests that need the time wait for up to 5 s |
|  | [A stalled server waits for the time of a machine that it never asks](bug-a-stalled-server-waits-for-a-drained-machine.md) | fixed | none |
|  | [A stalled source made an import end keys early](bug-a-stalled-source-made-an-import-end-keys-early.md) | fixed | one more round trip for each 200 keys, and more beyond a distance of 100 ms; not measured |
|  | [After 5 s without a write, `WATCH` through the proxy failed for good](bug-a-stamp-was-held-to-an-old-deadline.md) | fixed | a `WATCH` or `Stamp()` on a connection that has been quiet for 25 s takes one more round trip, as a write does |
|  | [A client that streamed requests and read its replies steadily was closed](bug-a-steady-reader-of-a-long-stream-was-closed.md) | fixed | a pipeline of over 32 MiB that is sent whole can wait a second longer |
|  | [Each step that made room for a repair first waited for 5 s](bug-a-step-that-made-room-waited-for-its-grant.md) | fixed | such a step takes its server's room for writes sooner |
|  | [A clean stop beside an old hole counted as a crash](bug-a-stop-beside-an-old-hole-counted-as-a-crash.md) | fixed | none measured |
|  | [A stop during a step of the balancer cost a tablet its third zone](bug-a-stop-during-a-step-of-the-balancer-cost-a-zone.md) | fixed | that step is given up, with what its target had copied; not measured |
|  | [A stop or a crash in a move put copies on two machines](bug-a-stop-in-a-move-put-copies-on-two-machines.md) | fixed | What the target had copied is copied again, to a server on another machine. |
|  | [A stopping proxy dropped the replies to writes that stood behind large reads](bug-a-stopping-proxy-dropped-replies-behind-large-reads.md) | fixed | requests that are unfinished one timeout after SIGTERM get an error, though their time was excused |
|  | [A stopping proxy left a DBSIZE unanswered](bug-a-stopping-proxy-left-dbsize-unanswered.md) | fixed | none |
|  | [The story of making room for a repair missed its mark on seed 22](bug-a-story-missed-its-mark.md) | fixed | none |
|  | [A peer without the secret kept an upgraded cluster from serving](bug-a-stranger-blocked-the-upgrade.md) | fixed | one more read of etcd while an older cluster is awaited |
|  | [The swarm of full clusters overwrote its own ballast](bug-a-swarm-overwrote-its-own-ballast.md) | fixed | none |
|  | [Without a coordinator, a sweep asked only 16 servers for the map](bug-a-sweep-asked-only-sixteen-servers.md) | fixed | while no coordinator answers, a sweep dials every server, and gets `TRYAGAIN` if any is silent |
|  | [A scan or `FLUSHALL` of every primary missed slots across a rolling restart](bug-a-sweep-missed-slots-across-a-restart.md) | fixed | none |
|  | [A disk's sweep repeated for ever](bug-a-sweep-of-the-disk-repeated-for-ever.md) | fixed | a sweep waits for the backlog to drain before a large record |
|  | [A tablet on one machine gets only one log member](bug-a-tablet-on-one-machine-gets-one-log-member.md) | fixed | when the third machine is back, all such tablets begin a copy at once, as in a repair, and take one more epoch; not measured |
|  | [A tag cut a collection short in an older restore](bug-a-tag-cut-a-collection-short-in-an-older-restore.md) | fixed | 0.2.0 reads a new backup of mostly large collections at fewer places at once, so it may restore it more slowly; not measured |
|  | [A test of freed pages ran ahead of the pager](bug-a-test-of-freed-pages-ran-ahead-of-the-pager.md) | fixed | none |
|  | [A callback that threw gave later requests the wrong replies](bug-a-throwing-callback-shifted-the-replies.md) | fixed | of several exceptions in one `Poll()`, only the first is seen |
|  | [A request that timed out showed another request's error](bug-a-time-out-showed-anothers-error.md) | fixed | none |
|  | [A transaction ended its own watch](bug-a-transaction-ended-its-own-watch.md) | fixed | none |
|  | [A real loss answered `TRYAGAIN` after a server with nothing useful came back](bug-a-useless-holder-hid-a-loss.md) | fixed | one priority pull for each lost slot and live holder, whenever a holder returns |
|  | [A vertical tab or a form feed ends a word of an inline command](bug-a-vertical-tab-ends-an-inline-word.md) | fixed | none |
|  | [A void copy made three good ones void, which lost their slot](bug-a-void-copy-made-three-good-ones-void.md) | fixed | none |
|  | [A WATCH hid a lost slot](bug-a-watch-hid-a-lost-slot.md) | fixed | [an older bug](bug-a-failed-watch-aborts-a-later-transaction.md) is back, in lost slots only |
|  | [EXEC ran though a field of the watched hash had expired](bug-a-watch-missed-an-expired-field.md) | fixed | a stamp of a hash whose fields have deadlines reads its first deadlines, and may log their expiry; not measured |
|  | [A watched EXEC got MOVED behind a redirected command](bug-a-watched-exec-got-moved-behind-a-redirect.md) | fixed | none |
|  | [A watched EXEC was told to try again, and was then sent without its watches](bug-a-watched-exec-was-told-to-try-again.md) | fixed | such an `EXEC` gets nil and no reason, so the client learns of the trouble only from its next `WATCH` |
|  | [A worn epoch was not renewed during a move](bug-a-worn-epoch-waited-for-a-move.md) | fixed | none |
|  | [A wrong clock and a broken link ended a lock early](bug-a-wrong-clock-gained-from-a-broken-link.md) | fixed | while only an old or slow reading agrees with a server, its keys can live longer by their difference; taking the time has a few more steps, not measured |
|  | [Abandoned reads shut others out of the proxy](bug-abandoned-reads-shut-others-out-of-the-proxy.md) | fixed | requests that share such a connection are sent again after 50 ms; a write without a name among them is `UNCERTAIN` |
|  | [In a move, a read of very many absent keys never ended on a slow server](bug-absent-keys-aged-out-during-a-read.md) | fixed | absent keys stay in their cache until it is full, or 3 s after the last was added |
|  | [After a power cut, accept-loss called every slot lost](bug-accept-loss-called-saved-slots-lost.md) | fixed | the status has one more field for each tablet, and the command's result two |
|  | [accept-loss dropped its list of lost slots when a reply was lost](bug-accept-loss-dropped-its-list-with-a-lost-reply.md) | fixed | none |
|  | [accept-loss gave up slots that were not named](bug-accept-loss-gave-up-slots-that-were-not-named.md) | fixed | a range must have all of each unavailable tablet that it touches |
|  | [The restore that `accept-loss` printed revived deleted keys in slots that had lost nothing](bug-accept-loss-named-slots-that-were-sound.md) | fixed | `gimbal accept-loss` takes 3 s longer for a tablet with a live member, and must then reach the servers, with their password if they have one |
|  | [`gimbal accept-loss` said that no slot was unavailable, though some were](bug-accept-loss-said-that-nothing-was-unavailable.md) | fixed | that answer comes only after a survey |
|  | [Admin commands refused a certificate whose name had other capitals](bug-admin-commands-refused-a-name-with-capitals.md) | fixed | none |
|  | [An accepted loss keeps half of a transaction](bug-an-accepted-loss-keeps-half-of-a-transaction.md) | fixed | writes above a gap go to a salvage file, and are not served until an operator restores them |
|  | [An empty copy stayed in memory for good](bug-an-empty-copy-was-never-freed.md) | fixed | none |
|  | [An empty setting in quotes was taken](bug-an-empty-setting-was-taken.md) | fixed | a settings file with such a line no longer starts a program |
|  | [An epoch that never served hid a write from a recovery](bug-an-epoch-that-never-served-hid-a-write.md) | fixed | none |
|  | [An expired field made a stale hash newer than its backup](bug-an-expired-field-made-a-stale-hash-newer.md) | fixed | in a slot that was once recovered, one more lookup for each write of a hash, not measured; [a hidden note](bug-notes-of-expired-fields-filled-a-cluster.md) for each surviving hash whose field expires |
|  | [In a move, an HDEL found one neighbouring page in each run](bug-an-hdel-found-one-neighbour-in-each-run.md) | fixed | after eight pulls, a request pulls up to a branch of pages that it may not need |
|  | [An heir that was stopped on a full disk, before it had a map, spoilt its clean stop](bug-an-heir-on-a-full-disk-spoilt-its-clean-stop.md) | fixed | such a server stays until its disk works or a second signal comes |
|  | [A server that came back from a clean stop undid an accepted loss](bug-an-heir-undid-an-accepted-loss.md) | fixed | none |
|  | [A client that rested left its healthy cluster for a seed's](bug-an-idle-client-left-a-healthy-cluster.md) | fixed | a client that polls seldom takes five polls to follow a seed to a rebuilt cluster |
|  | [An import missed a node that its seed had not heard of](bug-an-import-believed-a-stale-seed.md) | fixed | none |
|  | [An import goes on past a command that is refused for its cost](bug-an-import-goes-past-a-costly-command.md) | fixed | a command of over 2,048 words or 256 KiB runs alone in an import. Not measured |
|  | [An import made its source evict keys](bug-an-import-made-its-source-evict-keys.md) | fixed | one more command for each string, and two for each collection (not timed); a source that allows neither is read a key at a time; an import from a source that evicts for other reasons fails too |
|  | [An import missed a deletion at a writable replica](bug-an-import-missed-a-deletion-at-a-writable-replica.md) | fixed | an expiry that reaches a writable replica during an import makes that exit with 1 |
|  | [An import missed keys of a slot that left and came back](bug-an-import-missed-a-slot-that-came-back.md) | fixed | none |
|  | [An import missed transactions at a source that is Gimbal](bug-an-import-missed-transactions-at-a-gimbal.md) | fixed | an import exits with 1 even if the transactions only read |
|  | [An import of `SADD`s stopped at a failover](bug-an-import-of-sadds-stopped-at-a-failover.md) | fixed | the outcomes of more commands count against the tool's share of memory |
|  | [An import from the target's own proxy undid writes](bug-an-import-read-the-targets-own-proxy.md) | fixed | no proxy can be a source; a server of that cluster can |
|  | [An import runs a script under `ONCE` before earlier writes of its key](bug-an-import-runs-a-named-script-out-of-order.md) | fixed | the import checks each command as a server does. Not measured |
|  | [An import shuffled the fields of small hashes](bug-an-import-shuffled-small-hashes.md) | fixed | none |
|  | [An import from a replica took expiry for writes](bug-an-import-took-expiry-for-writes.md) | fixed | not measured |
|  | [An import took the time of a seed that had not joined](bug-an-import-took-the-time-of-a-lone-seed.md) | fixed | one more round trip for an import |
|  | [An import took unknown commands for reads](bug-an-import-took-unknown-commands-for-reads.md) | fixed | at a source that hides `COMMAND`, a read that Gimbal lacks, such as `XRANGE`, fails an import too |
|  | [An import trusted a replica that lagged](bug-an-import-trusted-a-replica-that-lagged.md) | fixed | an import from a replica must reach its primary too, with the same login; it no longer waits for a ping |
|  | [An import trusted a replica whose link was silent](bug-an-import-trusted-a-silent-replica.md) | fixed | an import from the replica of an idle primary waits up to 10 s before it begins |
|  | [An import waited at every removal](bug-an-import-waited-at-every-removal.md) | fixed | writes of other slots among the next 1,024 commands may run before a removal |
|  | [The outcomes of an imported file fill the cluster](bug-an-imports-outcomes-fill-the-cluster.md) | fixed | once its outcomes have taken their share, an import or a restore stops with an error if a failover leaves a write's outcome unknown; it asks each shard for `INFO` once a second |
|  | [The incomplete target of an earlier move counted as a copy](bug-an-incomplete-donor-counted-as-a-copy.md) | fixed | If it is the incomplete donor that is lost, one copy too many is called missing until the move ends. |
|  | [An interrupted acceptance of a loss is noticed late](bug-an-interrupted-acceptance-is-noticed-late.md) | fixed | none |
|  | [An interrupted `accept-loss` may log abandoned entries as committed](bug-an-interrupted-loss-commits-a-tail.md) | refuted | none |
|  | [An interrupted `gimbal recover` hid its loss](bug-an-interrupted-recover-hid-its-loss.md) | fixed | none |
|  | [Servers that were cut off during `accept-loss` gave stale reads](bug-an-island-that-formed-during-an-order-gave-stale-reads.md) | fixed | such an order waits for their leases too |
|  | [A ONCE that was born an hour ago ran](bug-an-old-name-still-ran.md) | fixed | a caller whose clock is over 75 s behind gets `UNCERTAIN` in every slot, with a time that it may use |
|  | [An old salvage kept a backup out](bug-an-old-salvage-kept-a-backup-out.md) | fixed | after a further recovery, or with a salvage of 0.2.0, keys that were deleted before the cut come back from the backup |
|  | [A standby of 0.2.0 never parted a tablet with a fourth member](bug-an-old-standby-never-parted-a-fourth-member.md) | fixed | a tablet with a log member is stored twice in etcd, and such an update copies the map once; not measured |
|  | [An overload that filled the links got sound members replaced](bug-an-overload-got-sound-members-replaced.md) | fixed | in an overload, a cut of a single link is acted on after up to 30 s |
|  | [An owner read behind its backup](bug-an-owner-read-behind-its-backup.md) | fixed | none |
|  | [A log member that only the coordinator could not hear was declared down](bug-an-unheard-log-member-was-declared-down.md) | fixed | none |
|  | [A third machine that the coordinator could not hear got no writes](bug-an-unheard-third-machine-got-no-writes.md) | fixed | a server that the coordinator cannot hear or dial may be seated, so its next fault holds those tablets up; not measured |
|  | [gimbal bench ran out of open files in silence](bug-bench-ran-out-of-files-in-silence.md) | fixed | none |
|  | [`bit` differed from Redis's for large numbers](bug-bit-differed-from-redis-for-large-numbers.md) | fixed | a script's results for such numbers differ from 0.2.0's; the changelog says how to keep those |
|  | [With `--allow-clusterdown`, `gimbal check` called keys durable that it could not read](bug-check-called-unread-keys-durable.md) | fixed | none |
|  | [`gimbal check` wrote to a temporary file whose name could be guessed](bug-check-followed-a-link-in-tmp.md) | fixed | none |
|  | [`gimbal check` reported false losses for a prefix with a tag](bug-check-reported-false-losses-for-a-prefix-with-a-tag.md) | fixed | such a prefix is refused |
|  | [Choosing heirs took quadratic time, and cost a new coordinator its term](bug-choosing-heirs-took-quadratic-time.md) | fixed | none |
|  | [`CLIENT LIST` and `CLIENT KILL` failed with thousands of connections](bug-client-list-failed-on-a-busy-server.md) | fixed | none |
|  | [The commits of many tablets were applied in one turn](bug-commits-were-applied-with-no-budget.md) | fixed | after 2 MiB of commits, a shard's other tablets wait for the next turn |
|  | [etcd's history was no longer compacted after etcd had been emptied](bug-compaction-stopped-after-etcd-was-emptied.md) | fixed | none |
|  | [Comparing copies as documented deleted keys](bug-comparing-copies-deleted-keys.md) | fixed | keys that only a backup has cannot be listed |
|  | [Costly requests starved a proxy's shared connection](bug-costly-requests-starved-a-shared-connection.md) | fixed | after a large read of a multiplexed connection, the next costly request can wait for as long as the last one ran |
|  | [DBSIZE lacked a key that had been read](bug-dbsize-lacked-a-key-that-was-read.md) | fixed | while clients read from the backups, `DBSIZE` waits a round trip for each tablet with writes in flight, and for the replacement of a silent member; not measured |
|  | [The copies' digests differed straight after a `SLOTLOAD`](bug-digests-differed-straight-after-a-write.md) | refuted | none |
|  | [A move's donors kept acknowledged writes off their disks](bug-donors-kept-their-last-writes-off-their-disks.md) | fixed | an earlier member looks once at each slot of a tablet that it has left, which was not measured |
|  | [`gimbal drain` said that a server held nothing while etcd had no map](bug-drain-said-that-a-loaded-server-held-nothing.md) | fixed | none |
|  | [Servers that held mostly `ONCE` outcomes did not start after a clean stop](bug-erased-outcomes-were-loaded-from-images.md) | fixed | a load looks at each record of an image once more, which was not measured. A server whose wall clock is ahead both when it stops and when it starts now forgets outcomes early from images too, beyond a 32nd of its memory for each shard. |
|  | [`EVALSHA` escaped a user's key patterns](bug-evalsha-escaped-a-users-patterns.md) | fixed | none |
|  | [EXEC ran after a WATCH that got CROSSSLOT](bug-exec-ran-after-a-watch-across-slots.md) | fixed | a program that goes on after such an error must send `UNWATCH`, or its next `EXEC` in one of those slots gets `EXECABORT` |
|  | [Expiries kept a loss from being accepted](bug-expiries-kept-a-loss-from-being-accepted.md) | fixed | expired keys of a lost slot keep their memory until it is recovered or given up |
|  | [Files that were removed before the first write went unnoticed](bug-files-removed-before-the-first-write-went-unnoticed.md) | fixed | one listing of the folder at the start |
|  | [Fillers asked each other for the size, and reserved 750 ms late](bug-fillers-asked-each-other-for-the-size.md) | fixed | not measured |
|  | [Fillers threw acknowledged writes away while two members were only paused](bug-fillers-threw-acknowledged-writes-away.md) | fixed | [the bug that the shedding had mended](bug-tombstones-outgrow-a-waiting-filler.md) is back |
|  | [`gimbal flush --yes=false` emptied the cluster](bug-flush-took-a-no-for-a-yes.md) | fixed | `--name=` with no value is refused by every command |
|  | [`FLUSHALL` at a server ignored `GIMBAL DEADLINE`](bug-flushall-ignored-its-deadline.md) | fixed | none |
|  | [Full machines kept copies that shared a machine for good](bug-full-machines-never-swapped-their-copies.md) | fixed | Parting now takes servers' room to serve in more cases, so writes may get `OOM` during it. In a cluster filled to `OOM` it goes in small pieces, and can take about a minute at the simulator's sizes. It was not measured at larger ones. |
|  | [Garbage counted against a script's memory](bug-garbage-counted-against-a-scripts-memory.md) | fixed | a running script may hold 6 MiB more for a moment, and pays for the collections from its 30 ms |
|  | [GLIDE's scan never ended while any slots moved](bug-glides-scan-never-ended.md) | fixed | none |
|  | [If half of the servers stayed away after a power cut, no command got the cluster going](bug-half-of-the-servers-could-not-be-given-up.md) | fixed | none |
|  | [Finding the disks that have a tablet took time in proportion to all the tablets](bug-holders-were-found-in-quadratic-time.md) | fixed | none |
|  | [Idle backups never forgot their `ONCE` outcomes](bug-idle-backups-kept-outcomes-for-good.md) | fixed | none |
|  | [Epochs without a write passed for lost writes](bug-idle-epochs-passed-for-lost-writes.md) | fixed | a commit point in a load report has one more field, in format 7 |
|  | [A slow import made keys live longer than in Redis](bug-import-made-keys-live-longer.md) | fixed | none |
|  | [In a move, `INFO` counted only the keys that had arrived](bug-info-counts-only-keys-that-have-arrived.md) | fixed | `SizeReply` has two more fields |
|  | [`INFO` said that no key expires](bug-info-said-that-no-key-expires.md) | fixed | a few instructions for each write, which were not measured |
|  | [`gimbal init` never ended behind a firewall, with more than 32 servers](bug-init-never-ended-behind-a-firewall.md) | fixed | none |
|  | [ioredis in cluster mode leaves its watch behind when the slot moves](bug-ioredis-leaves-its-watch-behind-in-a-move.md) | fixed | a server refuses `WATCH` from ioredis and GLIDE, unless the connection has sent `CLIENT CAPA KEEPS-WATCH` |
|  | [Large reads waited at a server that was cut off](bug-large-reads-waited-at-a-server-that-was-cut-off.md) | fixed | none |
|  | [A trickle of late answers hid a broken link](bug-late-answers-hid-a-broken-link.md) | fixed | a link whose round trip exceeds 400 ms stays silent once it has been called so |
|  | [Late reports admitted a dead server under another name, and `gimbal recover` waited for it](bug-late-reports-admitted-a-dead-server.md) | fixed | a second process with one name is admitted or refused only once it reports the latest map |
|  | [LINSERT at one place slowed down until it was refused](bug-linsert-at-one-place-slowed-down.md) | fixed | not measured; an insertion reads one more element |
|  | [Servers that were full of loaded copies seemed to have no room, and repairs never ended](bug-loaded-copies-looked-like-no-room.md) | fixed | a server with loaded copies lists their sizes in its reports |
|  | [The local etcd needed no certificate at its port for peers](bug-local-etcd-was-open-at-its-peer-port.md) | fixed | an older folder with several members of etcd starts them once more, at its first `up` |
|  | [`gimbal local` followed a link that others could replace](bug-local-followed-a-link-that-others-could-replace.md) | fixed | none |
|  | [`gimbal local up` wiped a folder that lacked its `cluster.json`](bug-local-up-wiped-a-folder-without-its-shape.md) | fixed | if the first `up` of a folder is killed before it has written that file, the folder must be removed by hand |
|  | [Maintenance was granted beside a lost server](bug-maintenance-was-granted-beside-a-lost-server.md) | fixed | `gimbal maintenance` and `gimbal restart` are refused until the repair of the server's tablets has ended. |
|  | [Matching a user's key patterns could get a server declared down](bug-matching-key-patterns-had-no-limit.md) | fixed | a request or a scan's page whose matching is estimated at over 30 ms, or a request over its user's `max-cost-ms`, is refused |
|  | [Mending a slot again replaced its only backup](bug-mending-again-replaced-the-only-backup.md) | fixed | one backup of the cluster for each slot that is mended |
|  | [redis-py lost its watch in a move, and ioredis when the proxy restarted](bug-more-libraries-lost-their-watches.md) | fixed | their `WATCH` is refused, unless the connection has sent `CLIENT CAPA KEEPS-WATCH`; that includes a plain redis-py at a server, which was safe |
|  | [The tests installed npm packages without a lock file](bug-npm-packages-were-not-locked.md) | fixed | none |
|  | [A `ONCE` outcome answered any request with its name](bug-once-names-crossed-key-patterns.md) | fixed | a write under its caller's own name stores a second record, of 50 bytes, for as long as its outcome, and takes a SHA-256. The library's names are up to 19 bytes longer on the wire. Times were not measured |
|  | [One slow read of etcd made a standby refuse requests](bug-one-slow-read-made-a-standby-refuse.md) | fixed | a standby that has lost etcd names its last known holder for up to 2 s |
|  | [One unheard server got three others declared down](bug-one-unheard-server-got-three-declared-down.md) | fixed | none |
|  | [A second server with overlapping ports made a loading one abort](bug-overlapping-ports-aborted-a-loading-server.md) | fixed | none |
|  | [A connection's own large replies timed out the rest of its pipeline](bug-own-large-replies-timed-a-pipeline-out.md) | fixed | a request behind its own connection's replies of over 4 KiB may be answered later than `--timeout-ms` after it was read, as the documents already said |
|  | [phpredis fell a reply behind after a move](bug-phpredis-fell-a-reply-behind-after-a-move.md) | fixed | one `DISCARD` without `MULTI` succeeds after an `EXEC` that got an error from its slot, where Redis would refuse it |
|  | [Quick reads kept a coordinator from waiting for slow writes](bug-quick-reads-hid-slow-writes.md) | fixed | after two takeovers within 8 s, and then while beats are over 333 ms apart, a standby waits longer for a coordinator that has crashed: up to 4 s, and 500 ms again after at most 24 prompt beats |
|  | [`gimbal rebalance` reported moves that it never made](bug-rebalance-reported-moves-that-it-never-made.md) | fixed | One more request for the status. |
|  | [`gimbal recover` spoke of losing half of the servers while one was booting](bug-recover-hinted-at-a-loss-too-early.md) | fixed | none |
|  | [`gimbal recover` succeeded, and left a tablet with a gap behind](bug-recover-passed-over-a-gap.md) | fixed | none |
|  | [A second `gimbal recover` passed over tablets whose loss had not shown yet](bug-recover-passed-over-interrupted-tablets.md) | fixed | a tablet whose interrupted recovery might have ended by itself begins it again |
|  | [`gimbal recover` took a move's donors, though no disk had the epoch that had been serving](bug-recover-took-the-donors-of-an-old-move.md) | fixed | `recover` refuses in one more case, in which the operator must bring a disk or run `gimbal accept-loss`. That includes a cut in the first tenths of a second of a move, if one of its members then has no files |
|  | [In the middle of an upgrade, the way back from an emptied etcd hung](bug-recover-waits-for-older-servers.md) | fixed | the status has one more field; the older servers must still be restarted |
|  | [redis-py's asyncio client counts twice in a move](bug-redis-py-asyncio-counts-twice-in-a-move.md) | fixed | a hop for such programs, until they reload their map |
|  | [redis-py could not send a script under `ONCE`](bug-redis-py-could-not-send-a-script-under-once.md) | fixed | redis-py in cluster mode asks `COMMAND GETKEYS` before each `ONCE` command, which is one more round trip |
|  | [A relayed read escaped `max-cost-ms`](bug-relayed-reads-ignored-max-cost.md) | fixed | one more field in a relayed read, in format 7 |
|  | [Files that somebody had removed counted as saved](bug-removed-files-counted-as-saved.md) | fixed | up to nine `stat` calls for each sync, on the disk's thread; not measured |
|  | [Reset connections passed for a crash](bug-reset-connections-passed-for-a-crash.md) | fixed | after a crash that takes the witness too, a full filler without a disk keeps its tombstones, so [M10](bug-tombstones-outgrow-a-waiting-filler.md) applies there too |
|  | [`gimbal restart` gave up on a server that stalled](bug-restart-gave-up-on-a-server-that-stalled.md) | fixed | after `gimbal maintenance --end`, the command still waits out the server's time |
|  | [Coordinators that restarted daily never compacted a shared etcd](bug-restarted-coordinators-never-compacted-a-shared-etcd.md) | fixed | one more key, and a read and a write for every 1,000 revisions of a shared etcd |
|  | [A restore after a loss kept values that were older than the backup](bug-restore-kept-values-older-than-the-backup.md) | fixed | `SLOTLOAD` has a third mode, which servers of format 3 refuse with a syntax error |
|  | [A restore kept an old value that an expired record had replaced](bug-restore-kept-what-an-expired-record-had-replaced.md) | fixed | none |
|  | [Room that was made bit by bit on a full disk went to the server's own files](bug-room-made-bit-by-bit-was-eaten.md) | fixed | availability. After a failed write a disk stays stale until it has free space for 1.25 times the memory that the server's data takes, though somewhat less might have done. After failed rounds under heavy writes that is up to 3.75 times |
|  | [ruby-redis's pipelines count twice in a move](bug-ruby-redis-repeats-a-pipeline-in-a-move.md) | fixed | a hop for such programs, until they reload their map |
|  | [Scans from new client addresses keep failing while the cluster is scanned](bug-scans-from-new-addresses-keep-failing.md) | fixed | none |
|  | [Some scripts gave other results than in Redis](bug-scripts-gave-other-results-than-redis.md) | fixed | each step of `pairs` looks for a metatable; not measured |
|  | [Read-only scripts and costly reads waited for a silent member](bug-scripts-waited-for-a-silent-member.md) | fixed | a costly read whose entry is overdue is run twice; a read-only script keeps its arguments until it is answered; not measured |
|  | [Settings kept invisible characters](bug-settings-kept-invisible-characters.md) | fixed | such a line no longer starts a program |
|  | [Short timeouts kept a stale map](bug-short-timeouts-kept-a-stale-map.md) | fixed | a client whose writes time out asks for the map up to 50 times a second, as one whose writes are late already did |
|  | [`gimbal shutdown` exited with 0 while the only copies were out of reach](bug-shutdown-said-ok-with-the-only-copies-out-of-reach.md) | fixed | a cluster with unavailable slots stops only with `--force` |
|  | [Skipping a gap could read an empty queue](bug-skipping-a-gap-could-read-an-empty-queue.md) | fixed | none |
|  | [`SLOTLOAD` stored a hash that had a field twice](bug-slotload-stored-a-hash-with-a-field-twice.md) | fixed | a restore or an import reads the fields of each hash once more, which was not measured |
|  | [Small hashes never freed their expired fields](bug-small-hashes-never-freed-expired-fields.md) | fixed | each member passes over such a hash once more when it stores it; not measured |
|  | [The bodies of some HTTP requests were run as commands](bug-some-http-requests-were-run-as-commands.md) | fixed | none |
|  | [`SCAN`, `DBSIZE` and an `EXEC` that only reads ignored `--read-deadline-ms`](bug-some-reads-ignored-the-read-deadline.md) | fixed | with that flag, these commands get `TRYAGAIN` sooner |
|  | [Sound disks passed for old ones after a merge](bug-sound-disks-passed-for-old-after-a-merge.md) | fixed | with disks, a merged tablet whose parts were several epochs apart shows as moving for 2 s. It serves meanwhile, but the balancer leaves it alone. For those 2 s, disks are judged by the lowest epoch of its parts. A move or repair that overtakes such a merge, or whose members have changed three times, ends no sooner than 2 s after its last change, and its donors keep their copies that long. |
|  | [Standbys depose each other over a large map](bug-standbys-depose-each-other-over-a-large-map.md) | fixed | none |
|  | [Spells of stolen CPU time pass for limping](bug-stolen-cpu-time-passes-for-limping.md) | fixed | a server that limps for good is copied 20 s later, and 10 s more for each GB that it holds |
|  | [Strangers' TLS key updates stalled a shard](bug-strangers-key-updates-stalled-a-shard.md) | fixed | a callback for each TLS record; not measured |
|  | [Strangers outstayed their five seconds](bug-strangers-outstayed-their-five-seconds.md) | fixed | none |
|  | [Strangers could take all of a coordinator's descriptors](bug-strangers-took-a-coordinators-descriptors.md) | fixed | none |
|  | [After a clean restart of the cluster, a stock client's sweeps failed once for each shard](bug-sweeps-failed-once-for-each-shard-after-a-restart.md) | fixed | after a rolling restart a scan lists many keys twice |
|  | [The alert for full memory stayed silent](bug-the-alert-for-full-memory-stayed-silent.md) | fixed | none |
|  | [The admin API took three slots for a range](bug-the-api-took-three-slots-for-a-range.md) | fixed | none |
|  | [`gimbal recover` never ended when a backup had the best disk and no room for a slot twice](bug-the-backup-with-the-best-disk-filled-up-in-a-recovery.md) | fixed | none |
|  | [The balancer handed the same slots back and forth at a light load](bug-the-balancer-swung-at-a-light-load.md) | fixed | at a light load, slots may stay uneven where evening them would give a shard 150 requests a second |
|  | [The check from outside tried only two survivors of an accepted loss](bug-the-check-tried-only-two-survivors.md) | fixed | none to Gimbal; the check may judge a key once more for each old value that was read after the loss |
|  | [The C++ client said "not applied" of a script that wrote](bug-the-client-called-a-script-that-wrote-refused.md) | fixed | a program that tests for `kRefused` to see a script's own error must test for `kScriptError` |
|  | [The client's clock stopped while its machine was suspended](bug-the-clients-clock-stopped-in-a-suspension.md) | fixed | none |
|  | [The example of CLUSTERSCAN never ended](bug-the-clusterscan-example-never-ended.md) | fixed | none |
|  | [The membership lease outlived a standstill](bug-the-lease-outlived-a-standstill.md) | fixed | after a standstill of seconds, writes wait for a renewal too |
|  | [The library emptied the cluster for FLUSHDB 3](bug-the-library-flushed-despite-a-syntax-error.md) | fixed | none |
|  | [The library and the proxy waited on a dead connection to a server that was back](bug-the-library-sat-out-tcps-backoff.md) | fixed | a connection that loses everything for about 1.5 s is dropped, so a write on it that has no name ends as uncertain even if the link would have come back within its timeout |
|  | [The proxy changed the types of some replies](bug-the-proxy-changed-the-types-of-replies.md) | fixed | `Reply` in the C++ client is 8 bytes larger; not measured |
|  | [The proxy closed its only client amid a pipeline of pops](bug-the-proxy-closed-a-pipeline-of-pops.md) | fixed | a connection has at most eight large or costly writes under way, and those put off then go one at a time; `Call()` and `Execute()` have one more optional argument |
|  | [The proxy held some reads to the deadline of writes](bug-the-proxy-held-reads-to-the-deadline-of-writes.md) | fixed | none |
|  | [CLIENT KILL ID at the proxy closed another client](bug-the-proxy-killed-the-wrong-client.md) | fixed | none |
|  | [The proxy passed on its own NOAUTH](bug-the-proxy-passed-on-its-own-noauth.md) | fixed | not measured; such a request waits for a new connection, at least 50 ms |
|  | [The proxy ran a pipeline past a refused ONCE](bug-the-proxy-ran-a-pipeline-past-a-refused-once.md) | fixed | after a `FLUSHALL` has got `TRYAGAIN`, so may all its connection's commands for 0.3 s |
|  | [The proxy ran a write behind a refused EXISTS](bug-the-proxy-ran-a-write-behind-a-refused-exists.md) | fixed | a command on any key of such a read waits for all its parts; 48 bytes a key meanwhile |
|  | [The proxy sends one key's writes singly](bug-the-proxy-sends-one-keys-writes-singly.md) | fixed | scripts on different keys of one slot now go one at a time |
|  | [The proxy believed whatever had a dead server's address](bug-the-proxy-trusted-whatever-had-a-dead-servers-address.md) | fixed | a server that puts off `GIMBAL CLUSTER` is dialled again |
|  | [The proxy's WAITAOF missed the first of two flushes](bug-the-proxys-waitaof-missed-an-earlier-flush.md) | fixed | `WAITAOF` after a flush asks about every tablet; a flush briefly lists all 16,384 slots; neither is measured |
|  | [The proxy's WAITAOF vouched for a write that committed later](bug-the-proxys-waitaof-vouched-for-a-pending-write.md) | fixed | for 75 s after an `UNCERTAIN` write, each `WAITAOF` of that connection asks about its tablet again |
|  | [The simulator's scanner excused a failed scan whether or not a slot had left](bug-the-scanner-excused-every-failed-scan.md) | fixed | none |
|  | [The upgrade from 0.1.0 made a returning backup skip writes](bug-the-upgrade-made-a-returning-backup-skip-writes.md) | fixed | a member that is behind at the upgrade from 0.1.0 gets whole slots, not only the changes; not measured |
|  | [A tablet seemed to be out for 2.09 s when its three members were told to stop at once](bug-three-sigterms-at-once-cost-over-2-s.md) | refuted | none |
|  | [Three tests had races of their own](bug-three-tests-had-races.md) | fixed | none |
|  | [`TRANSACT`, and any `MULTI` through the proxy, escaped `max-rate`](bug-transact-escaped-max-rate.md) | fixed | none |
|  | [TSan saw a race in a process's first two HTTP requests](bug-tsan-saw-a-race-in-the-first-http-requests.md) | fixed | none |
|  | [Two crashes in a catch-up leave no complete copy](bug-two-crashes-in-a-catch-up-leave-no-complete-copy.md) | fixed | a thinned copy's size now leaves out the new keys among its changes, as any donor's does; time not measured |
|  | [Two rules of the check from outside always failed](bug-two-outside-rules-always-failed.md) | fixed | none to the program |
|  | [Two members that reached neither the coordinator nor each other were not replaced](bug-two-unheard-members-that-are-apart-are-not-replaced.md) | fixed | pings and reports each have one more list, in format 4, which is empty unless somebody is silent. One of the two servers is declared down, and so loses its other tablets too |
|  | [WAIT had the proxy's read deadline](bug-wait-had-the-read-deadline.md) | fixed | none |
|  | [WAIT queued behind other clients' scans](bug-wait-queued-behind-other-clients-scans.md) | fixed | none |
|  | [WAITAOF counted a provisional copy](bug-waitaof-counted-a-provisional-copy.md) | fixed | one more sync for a `WAITAOF` just after a member has joined; not measured |
|  | [WAITAOF ignored a write that got UNCERTAIN](bug-waitaof-ignored-an-uncertain-write.md) | fixed | a connection keeps about 80 bytes for each slot with such a write, until its next `WAITAOF`; a request is 24 bytes larger |
|  | [WAITAOF counted hung disks after a repeated FLUSHALL](bug-waitaof-ignored-the-first-of-two-flushes.md) | fixed | a flush notes each of its slots in its connection; not measured |
|  | [WAITAOF made a returning backup skip writes](bug-waitaof-made-a-returning-backup-skip-writes.md) | fixed | a backup that has not heard of a commit asks its owner before it syncs, which adds a round trip to a `WAITAOF` that needs its disk; a former member with a disk logs one more item for each slot after a handover; neither was measured |
|  | [Waiting for a size passed for a lack of memory, and a recovery never ended](bug-waiting-for-a-size-passed-for-a-lack-of-memory.md) | fixed | a filler that hears no size keeps its seat until it really runs out of memory |
|  | [Near the memory limit a tablet admits about one write per round trip](bug-writes-queue-for-claims-near-the-memory-limit.md) | fixed | none |
|  | [Writes were acknowledged on two machines while a third was up](bug-writes-were-acknowledged-on-two-of-three-machines.md) | fixed | A fourth copy of each write while copies share a machine (not measured). A SIGTERM on a full third machine refuses writes once they have filled it to 95%. |
