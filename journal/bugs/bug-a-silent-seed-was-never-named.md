# A silent seed was never named

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: none

With its only seed paused, the proxy said "no map of the cluster yet: " and nothing more. The map's loader noted trouble only for a reply or a broken connection.

Until there is a map, it now names a seed that has been silent for 0.2 s, unless there is other trouble to tell of. That covers a look-up that hangs. The test is `ASeedThatDoesNotAnswerIsNamed`.
