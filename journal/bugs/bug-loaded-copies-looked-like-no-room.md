# Servers that were full of loaded copies seemed to have no room, and repairs never ended

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: a server with loaded copies lists their sizes in its reports

Seed 12218 of `swarm-sigterm-memory` showed it at 3e19b13. Two restarted servers kept the copies that they had loaded, since their tablets had only one
complete copy. Only donors reported the copies that they kept, so the coordinator saw full servers and gave them nothing.

A server now reports loaded copies too, and measures them again when some are freed. The story `servers-that-are-full-of-loaded-copies-take-them-back` fails without this.

The bug was found, and the fix first written, in 67cd2af, which did not land.
