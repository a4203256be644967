# After a stall, one wrong clock of three set deadlines

- Row: none
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: if a live third machine is unheard after a start or a stall, and the other two clocks differ by over 10 ms, requests that need the time wait for up to 5 s

One of three machines was an hour ahead. A server with a right clock stalled for 0.25 s, and a lock of 10 s that had waited there got 3,609 s to live, in 21 of 22 stalls.

[The fix for small leaps](bug-a-small-leap-ended-keys-early.md) forgets every reading after a gap of 0.2 s. The first two machines that were heard afterwards passed for the whole cluster, and between two the later clock sets deadlines.
Before that fix it took a stall of 5 s.

Two machines that differ now give no time while the map has a live third. That lasts for 5 s, which is as long as an unheard machine keeps its vote otherwise.
After that the rule for two machines holds, so a wrong clock beside a machine that stays silent still lengthens lives. Waiting for ever would let one broken link stop every key with a deadline.
Keeping the earlier verdict would carry it across the very leap that the gap may hide.

The stories `a-short-stall-lets-no-wrong-clock-set-a-deadline` and `a-long-stall-lets-no-wrong-clock-set-a-deadline` show it, in 10 and 2 of 10 seeds.
