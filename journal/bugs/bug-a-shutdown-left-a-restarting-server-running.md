# A shutdown left a restarting server running

- Row: 185
- State: open
- Found by: an independent model tester of the operator's tools
- Cost: none

`gimbal shutdown` came after s3 had saved for its `gimbal restart`, and before its next run had joined. It exited with 0 and named s3 as saved and stopped, but s3 ran on. No data was lost. The tester saw that in two runs of three.
By reading, the running server begins the 30 s after which the stopped ones are declared down.

**Cause.** `Shard::NoteOrderToRestart` drops the order only if the old run still sees the shutdown's map. `Fates::Note` takes a closed disk for a stopped server, and the status does not say which order that server obeyed.

**Considered, and not built.**

- Failing the command if a saved server has `absence: restart`. The map keeps that for a server that did stop, so a correct shutdown would fail too, and so would each repeat.
- Refusing a shutdown during a restart. A shutdown is meant to override one, and a server that stays in its restart would block it.
- Having the server's last report say whether it will start again. That would be exact, but changes a message, and needs its own test beside 0.2.0.

`tests/open/scripts/shutdown_leaves_a_restarting_server_running.py` shows the bug in some runs.
