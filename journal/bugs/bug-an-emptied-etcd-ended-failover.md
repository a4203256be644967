# An emptied etcd ended all failover, though the coordinator still had the map

- Row: H26
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: format 4 adds one byte to a report; a coordinator keeps the notes of its last term in memory

etcd came back empty under a running coordinator. From then on no failed server was replaced, and the way back was to stop every server.

A coordinator now remembers the map and the notes of its last term. When it finds etcd without a map it takes the term, from another coordinator if need be, and
writes them back. It must not write back a map that a successor has changed, which would bring back [the bug of the old snapshot](bug-an-old-etcd-emptied-a-tablet.md).
So, half a second into its term, it must hear every server that its map has as live, every member must be live, and none may have a later map. A later epoch can also start by sealing a member
that never got its map, so each report says whether that has happened. The map skips versions as in any term, so a forgotten map that turns up later is still noticed.

`story/an-emptied-etcd-gets-the-map-back` and `Leadership.WritesItsMapAndItsNotesBackIntoAnEmptiedStore` show the fix. `story/an-old-map-is-not-written-back` fails with
`coordinator.writes_back_any_map` planted, and `story/no-map-is-written-back-past-a-seal` with `coordinator.writes_back_past_a_seal`. Two older tests
expected the refusal. One now has a server that is not heard, and the other, which is about compaction, waits for the coordinator's log.

The same is now done, under the same conditions, when etcd has been put back to an ancestor of the remembered map. The old updates and notes are deleted.
`story/a-rolled-back-etcd-gets-the-map-back` and `Leadership.WritesItsMapAndItsNotesBackIntoARolledBackStore` fail without that.

**What is left.** If that coordinator has stopped too, or a server fails before the map is back, nothing is written. The way back in `docs/operations.md` is then still needed.
We thought two cures through, and kept neither, since each trades an outage for a way to lose writes:

- *Taking the map from the servers*, which answer `MapWanted` already. A coordinator that is started with the wrong `--etcd` sees just the same, an empty store and servers with a map, while the right one is active.
  It would become a second active coordinator, with a store of its own, and the two could propose one epoch with different members. The servers do not know whether a coordinator is active, so this needs an operator's word.
  We tried it: a coordinator that was behind asked the servers for the map, and wrote it back under the conditions above. That mended the script below, where writes were back 0.4 s after the crash in both cases.
  But beside a second coordinator with an empty etcd of its own, each took the other's map and wrote it back, over 400 times in 12 s. Three stories failed too, among them `story/an-old-map-is-not-written-back`.
- *Going on without a server that is not heard.* It may be the owner of a later proposal, which has sealed only itself and installed new members. The remembered map would use that epoch's number again.

By reading, the write-back does not prove that the old store is gone. If it still runs beside a restored one, each can have an active coordinator, as it could before with a snapshot that is up to date.
The map that is written back has a version which the other does not know, so that one changes nothing from the next report on. Across a cut, [both went on](bug-two-etcds-gave-a-slot-two-owners.md).

`tests/known/test_operations.py::test_failover_outlives_what_etcd_forgets_while_no_coordinator_runs` shows the first case, with an emptied etcd and with a rolled-back one.
