# Without a coordinator, a sweep asked only 16 servers for the map

- Row: none
- State: fixed
- Found by: an independent model tester who tried the journal's doubts (J26)
- Cost: while no coordinator answers, a sweep dials every server, and gets `TRYAGAIN` if any is silent

Of twenty servers one crashed while the coordinator reached only one other. A client with that one's map scanned every primary, and missed keys with no error:
the others had asked the 16 lowest ids whether their own map was current, and none of those knew better.

Now every live server must confirm it, as the documents said. One shard answers for each server, so a shard that is ahead of its siblings is still not heard.
The story is `a-sweep-without-a-coordinator-asks-every-server`.
