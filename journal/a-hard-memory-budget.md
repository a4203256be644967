# A hard memory budget

**The problem.** A fault test fills four servers of 32 MB with pipelined 50 KB values until all refuse, kills one and
starts it again. The repair never ended, though the data had fitted before. Servers were seen at up to 35,161 KiB of
32,768. There were four causes:

- Each owner checked a write against the room that its backups last reported, and so did every other owner, with the
  same figure. That figure also left out the entries that a backup held but had not stored.
- Pulls were started whenever there was any room, and stored whatever came.
- Pulls stopped at the same line as writes, so a server's data did not quite fit on its twin.
- The restarted server was full of its own old copies, which were kept until the repair that they blocked had ended.

**Options for writes.**

| option | outcome |
|---|---|
| more headroom | tried; it broke overwrites at 85% live ([who-is-down](who-is-down.md)) |
| divide the room by the number of tablets | not built: with 200 tablets on a server, a 1 MB value is refused with 200 MB free |
| the same, but always let one entry through | not built: the test's 50 KB, once for each tablet, is more than the headroom |
| ask before every write | not built: it doubles every write's latency |
| **a small allowance, and a claim for more** | chosen |

All the allowances on a server add up to a sixteenth of its room, so they shrink as it fills. A write beyond its
allowance waits one round trip while every member sets memory aside; the claim covers four allowances more, and is
given back when it lies unused for a tick. Pending entries are reserved too, in steps of 4 KB, so that small writes
never touch the counter that the shards share.

It is not a proof. An allowance may be one ping (50 ms) old, so a server that takes a quarter of its budget in that
time, while its other tablets lie idle and then all write at once, could use up the headroom of 1/64.

**Pulls** may go to 255/256 of the budget, and a part that does not fit is dropped and asked for later. **Old copies**
from the disk go early when the server is more than half full and two live members are complete.

**Not done:** finishing one fill at a time when room is short. The coordinator moves a stuck fill to a server where it
fits, which frees the partial copy, and that was enough: the test passed three times of three, on a busy machine.
