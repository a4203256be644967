# The copies' digests differed straight after a `SLOTLOAD`

- Row: J107
- State: refuted
- Found by: an independent model tester of access
- Cost: none

After 70,000 damaged `SLOTLOAD`s one of three digests differed when it was read at once, and none did after 4 s.

`GIMBAL DIGEST` covers what a member has applied, and a backup applies a write only when it hears of the commit, after the client has its reply.
A plain `SET` shows the same: on three real servers the digests differed straight after 30 of 30, and 0.4 s later after none. [The search for copies that differ](../../docs/operations.md) allows for that. The 70,000 loads were not run again.
