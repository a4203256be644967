# A proxy never found servers that came back with fewer threads

- Row: H22
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

After the cluster came back on the same addresses with fewer threads, half of a proxy's threads never reached it again. Each dialled one fixed port of a server, even of a seed,
and nobody listened there any more. So no map could correct the number of ports.

A seed is now asked at its own address, on a connection of its own. The test is `ASeedIsAskedAtItsOwnPortAfterItHasLostThreads` in `src/client/clusters_test.cc`.
