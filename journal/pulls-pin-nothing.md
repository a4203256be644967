# Bulk pulls pin nothing

**Problem.** A sweep over a slot must not miss a record that the cleaner moves. The first design pinned the slot's segments,
tombstones and `since` for the length of a pull. A pin is state at the donor that a dead filler must not leak, and it stops the
cleaner for as long as a paced pull of a multi-gigabyte slot lasts.

**Chosen instead** (commit 0ee6114): records only ever go to the end of a slot's log, whether written, merged or moved by the
cleaner. A cursor that runs until it meets the end has therefore passed every record that is current at that moment. It may
see one twice, which "the higher version wins" already allows. The filler takes the donor's `since` as of the end, not the start.
The donor keeps nothing between pulls, so a retry is the same message again.

**What it costs.** The cleaner cannot keep cold survivors in segments of their own, and a sweep ends only if it is faster than the
writes to that one slot.

**A wrong first draft** had one slot in each pull. An empty or small cluster would have spent a round trip on each of
10,000 slots. A pull now names several slots, and a chunk holds as many of them as fit.

**A later mistake.** So that a capped move ends under heavy writes, sweeps came to leave out versions after the filler's `since`
(commit 3890e12). In memory that is safe, as the log brings them. But a backup could then be complete while a rewritten key was only
among its pending entries, which are not logged. If the power went and that disk was the newest, the key vanished, however old it was.
No campaign had found this; it came from trying to write the invariant down, and a story then showed it in 3 runs of 3. Making the disk
wait for those entries (3e2ef16) left a narrower case, of a member removed at that moment. The rule now sits where the gap is made: a sweep
ends only when the filler has applied its log as far as the donor had. The first form of that rule hung one swarm seed in 1,500 (975), where a
backup with nothing pending never heard that its epoch had started; it no longer needs to. Nothing of the disk's special case remains.
