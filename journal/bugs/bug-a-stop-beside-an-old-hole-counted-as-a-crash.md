# A clean stop beside an old hole counted as a crash

- Row: none
- State: fixed
- Found by: the simulator, with seed 201 of `swarm-of-restarts`
- Cost: none measured

A server had started with a corrupt file, and had been repaired. Before it had freed its loaded copies the cluster was shut down, and two other disks were spoilt. A tablet then needed `gimbal recover`, though this server had saved it whole.

[While a file is missing](bug-a-missing-file-cost-the-others.md), a stop wrote no `Closed`, since that item tells a load that all other copies in the files were dropped. It now writes one with `kBesideAMissingFile`, which counts only if the load finds no other copy.
0.2.0 takes that for a crash, as before, so the format keeps its number. A hole now keeps the other files after a clean stop too.

That seed failed before. `a-missing-file-can-be-brought-after-clean-stops` guards the earlier fix.
