# Upgrading before mending spread a wrong copy

- Row: none
- State: partly fixed
- Found by: an independent model tester of the documented steps
- Cost: writers stop for the search before the upgrade

The changelog said to mend after the upgrade. But a rolling upgrade makes the wrong copy an owner or a donor, so writes vanished from all three copies, whose digests then agreed.

It now says to mend first. In four runs 0.2.0 left 11 to 61 slots wrong. The steps mended all of them on 0.2.0, and rolling upgrades by SIGTERM and SIGUSR2 then lost none of those writes. A search straight after a restore printed that slot once more, and the next search did not.

**What is left.** Nothing stops an upgrade without that step, and the servers do not compare their copies. `tests/open` shows the loss.
