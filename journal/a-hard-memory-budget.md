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

## The rest of the process

**The problem.** The budget covered the arenas only. Under overwrites at 85% full, a server with all 16,384 slots had 708 MiB resident
with `--memory 600M`, and 1,132 with `1G`. The process's map showed that the arena was within 6 MiB of its account; the heap had grown.
Near the limit a slot opened heads of 1/128 of its size, often one record, and it keeps a descriptor for each of the most segments that it
ever had. So the rule that saved room in the arena spent more outside it, where nothing counted.

| 600M, 2 M records, 8 s of overwrites, a busy machine | peak resident MiB |
|---|---|
| heads of 1/128 | 704 |
| **heads of 1/32** | 649 |
| 1/128, with tiny segments cleaned sooner (counted as 96 bytes of waste, not 24) | 659 |
| both | 641 |

Cleaning sooner served a quarter fewer writes in those runs, and was dropped. Heads of 1/32 cost the cleaner nothing in `store_benchmark`.

**What is left is measured, not modelled.** The pager reads the resident size at each tick, and whatever is not in an arena comes off the
room for writes and copies. Counting descriptors one by one would have missed buffers and the allocator's own waste. With `1G` and
3.5 M records the peak is now 1,019 MiB of 1,024, at about the same rate of writes (218,000 a second against 226,000).

Under 1 GiB nothing is charged, since the program alone is 25 MiB; at most a twelfth is, so that clients' buffers cannot stop the
copies of a repair. A burst between two ticks is not seen.

The twelfth shows at 1G. With two threads and a disk the rest came to 169 MiB and the peak to 1,062. It is live heap, not the allocator's
waste: giving freed pages back at once changed the peak by 5 MiB. Charging it all would make that server refuse overwrites at 85% full.
A later profile, of 3.4 M records that peaked at 1,084 MiB, found 99 MB of live heap: 57 for segments' descriptors and their order, 27 in blocks on their
way to the disk, and 8 for the slots' own state. No one of those is the excess, so it was left.
At 3,018 MB and 10 M records the process stayed within its budget, with disks too, and refused nothing.
