# A client that rested left its healthy cluster for a seed's

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: a client that polls seldom takes five polls to follow a seed to a rebuilt cluster

A seed may lead to another cluster once the client's own has been silent for 1 s. That second was read off the clock, so it passed while the caller did not poll,
and the next writes were acknowledged by the other cluster. Now the load adds up the gaps between its own attempts, each as 200 ms at most. That covers a paused proxy too.
The test is `TimeWithoutPollsIsNotTheClustersSilence`.
