# FLUSHALL gives up early between zones

- Row: none
- State: open
- Found by: an independent model tester of networks
- Cost: none

The documents say that `FLUSHALL` manages about 700,000 keys on a thread. With 4 ms between zones it deleted 220,000 to 390,000, and said `UNCERTAIN`. Nothing is lost, and a repeat goes on.

A round deletes 2,048 keys and waits for their commit. The figure is the thread's own rate for all of the 1.4 s, so it never held where a round trip takes time. Larger rounds would hold up other requests for longer.
It needs several rounds in flight, which a procedure cannot have. No fix has been tried. `flushall_gives_up_early_between_zones.py` shows it.
