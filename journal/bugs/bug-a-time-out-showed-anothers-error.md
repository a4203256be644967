# A request that timed out showed another request's error

- Row: none
- State: fixed
- Found by: a model developer, while mending another bug
- Cost: none

This was J36. A request that had got no error of its own timed out with the client's latest trouble, however old, and from whichever server. In the proxy that could be another user's.

Now it names the server that it waited for, or could not be sent to. The shared text is used only until there is a map, when only loads of the map can have trouble.

The test is `ATimeOutDoesNotShowAnotherRequestsError`.
