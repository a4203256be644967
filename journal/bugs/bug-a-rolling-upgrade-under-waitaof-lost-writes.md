# A rolling upgrade under WAITAOF lost writes

- Row: none
- State: partly fixed
- Found by: an independent model tester of the documented steps
- Cost: clients do without `WAITAOF` during the upgrade

Clients sent `WAITAOF` during `gimbal restart` from 0.2.0, and copies came out without acknowledged writes. The inferred cause is [the bug of 0.2.0](bug-waitaof-made-a-returning-backup-skip-writes.md), at servers that still run it.

The changelog now says to stop `WAITAOF` until every server is upgraded. **What is left.** Nothing enforces that. `tests/open` shows the loss.
