# A server that came back from a clean stop undid an accepted loss

- Row: none
- State: fixed
- Found by: reading the code
- Cost: none

An heir takes its predecessor's place in a tablet's history, but did not take it among those whom a recovery had given up. If it came back before the recovery's epoch had started,
the lost epoch counted again. If the heir then went down, the handover waited for it, and the loss had to be accepted once more. By reading, two attempts at the handover could also have chosen different logs. We did not reproduce that.

The heir of a server that was given up is now given up too, unless it is one of the recovery's sources. `story/an-heir-of-the-given-up-is-given-up-too` failed in 4 of 4 seeds without that.

The sources and the decider are not replaced by their heirs, on purpose. The acceptance lapses when a source is declared down, which comes before any heir is seated, so nothing is skipped for want of it.
A decider's heir lacks the records that it had pulled and shown. In both cases the unfinished slots answer `CLUSTERDOWN` until the command is run again.
