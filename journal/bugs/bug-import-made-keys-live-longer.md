# A slow import made keys live longer than in Redis

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

With `--max-rate 1M`, 163 of 1,000 keys were served after they had expired in Redis, and their expiry was 8 s late.

The import asks for the time to live of 200 keys at once, but added each answer to the time at which it got round to that key. In between it could store 8 MiB, or wait for a failover.
It now adds them to the time at which it asked, so an expiry errs only by the time that the source takes to answer, and early. `PEXPIRETIME` would be exact, but needs Redis 7 and clocks that agree.
`test_a_slow_import_makes_no_key_live_longer` shows it.
