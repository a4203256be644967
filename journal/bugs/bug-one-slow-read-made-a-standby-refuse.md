# One slow read of etcd made a standby refuse requests

- Row: none
- State: fixed
- Found by: a test that failed now and then
- Cost: a standby that has lost etcd names its last known holder for up to 2 s

`test_standbys_point_to_the_active_coordinator_and_take_over` failed once with HTTP 503, on a crowded machine where some of etcd's reads took 100 to 150 ms.

A read times out after 100 ms. The standby then forgot at once which coordinator is active, and refused requests instead of redirecting them, until its next read.
It now goes on naming that coordinator for 2 s. This only directs requests; the election still goes by reads that succeeded.

`Leadership.AStandbyStillNamesTheActiveOneAfterAReadHasFailed` fails without the fix. The test that showed it is unchanged.
