# The proxy's WAITAOF missed the first of two flushes

- Row: none
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: `WAITAOF` after a flush asks about every tablet; a flush briefly lists all 16,384 slots; neither is measured

A `FLUSHALL` through the proxy was repeated on a new connection. `WAITAOF` then counted three hung disks, and a power cut brought all 200 keys back.

The library's flush scans for keys, and only the slots that it emptied counted as written. The second flush found none. Now a flush that succeeds counts every slot, with the epochs that it knew at its first scan.

`test_the_proxy_waits_for_the_first_of_two_flushes` shows it.
