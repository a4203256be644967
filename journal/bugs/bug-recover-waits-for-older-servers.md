# In the middle of an upgrade, the way back from an emptied etcd hung

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: the status has one more field; the older servers must still be restarted

The coordinator had format 4, and three of five servers had format 3. After the steps for a lost etcd, `gimbal recover` did not end, since those servers take a rebuilt map only after a restart.
After that restart the command refused, as no slot was unavailable, and no tablet ever started. No data was lost.

The restart ends the acceptance of the loss, because a source of the recovery has gone down. An owner of format 4 starts its epoch all the same. By reading, one of format 3 waits for a new acceptance, and reports nothing.
So `gimbal recover` and `gimbal accept-loss` now also take a tablet whose acceptance has lapsed before any epoch was known to have started.

`story/a-recovery-that-lapsed-before-it-started-is-run-again` fails without that. With the servers of 3e19b13, the second `gimbal recover` now brings back 3,000 of 3,000 keys.

The first `gimbal recover` still waited without saying why. The coordinator does not know its servers' formats, but it does see who still reports the map from before the rebuild.
The status now says `lacks_rebuilt_map` of those. After 10 s the command names them, says what to do, and exits with an error. It did so beside three servers of 3e19b13.
`story/a-server-without-the-rebuilt-map-is-named` tests the status. `tests/test_recover_command.py` tests the command's message and exit code, with a stand-in for the admin API. No test runs real servers of format 3 through this.
