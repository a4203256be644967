# Stopping half of the servers after a drain stopped failovers for good

- Row: H4
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

Ten of twenty servers were drained and stopped. They had no witness, and the coordinator declares such a server down only while it hears most servers, which with those ten counted it never did again.
The network counted as congested from then on, so each silent failure cost 30 s and no drain ran.

A silent server that holds no copy is now left out of that count, whether its process ended or its machine lost power. One that has copies and has ended no longer counts towards congestion.
`ScaleIn.ByHalfLeavesFailoversAndDrainsAsTheyWere` is the test.
