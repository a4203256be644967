# A client that was polled seldom never connected to a name

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: none

Generators with 500 clients in a thread failed to load the map. The answer to a look-up is fresh for 500 ms, and a connection waited up to 50 ms for each new look-up.
A caller that came back less often found the answer stale every time, started another look-up, and waited again.

The wait now counts from the first look-up. `ClientTest.ACallerThatPollsSeldomStillConnectsByName` shows it.
