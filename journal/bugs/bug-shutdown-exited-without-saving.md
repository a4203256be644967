# In a shutdown, a server with a full disk exited without saving

- Row: L6
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a new message, `StopAnyway`; a server that cannot save now stays until its disk works, it is replaced, or it is forced

If the disks filled just before `gimbal shutdown`, every server gave up after three failed writes and exited with 0. Acknowledged writes were gone,
although no server had crashed.

A shutdown bypassed `Departure`, which keeps a server that got SIGTERM from exiting with a needed copy. Now the shard begins a departure when the map says
that it is stopping, so both ways of stopping follow one rule. Four things had to follow from that:

- The server used to send itself SIGTERM, which was the second signal if an operator had sent one, and made the operator's the second otherwise. It now
  uses a queued signal, which is not counted.
- `--force` must still stop such a server, so the coordinator sends it `StopAnyway`.
- A server that stays is still heard, and the restarted cluster would have waited for it for ever. It is now replaced after the same 30 s as one that is not back.
- An heir that was stopped before it had a map never tried again after a failed write. It does now; no test covers this case.

The command fails, and names the server, when a disk has been failing for 8 s or slow for 30 s. A failing disk's alarm used to clear for a moment at some
retries, when the new sweeps had been made but not yet written. It now lasts until they are synced.

`test_a_server_whose_disk_fills_up_in_a_shutdown_stays_until_it_has_saved` shows it, and was seen to fail without the fix. The story
`a-server-that-cannot-save-in-a-shutdown-stays-until-it-is-replaced`, `test_a_forced_shutdown_…` and `ADiskIsBehindUntilItsNewSweepsAreSynced` cover the rest.
