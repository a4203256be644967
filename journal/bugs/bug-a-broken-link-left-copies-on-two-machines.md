# One broken link left copies on two machines

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

Three machines had two, two and one servers, and only the link between s1 and s5 was cut. Seven tablets of twenty dropped s5, the third machine's only server, though s1's neighbour was free. They stayed so, and
[no server was ready](bug-copies-shared-a-machine-in-a-healthy-cluster.md).

When the two ends of a link were otherwise alike, the choice between them ignored machines. It now drops the end that can be replaced without losing one.
`Machines.ABrokenLinkCostsNoMachineIfEitherEndHasANeighbour` shows it.

If the last server of a machine has more broken links than the other end, it still goes, and gets its copies back only when its links are mended. The status is not healthy meanwhile.
