# In a move, a read of very many absent keys never ended on a slow server

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: absent keys stay in their cache until it is full, or 3 s after the last was added

A filling server remembers which keys its donors called absent, and dropped those answers every 1.5 s. A read that took longer to collect them lost the first ones
before it had the last, and began again.

The cache now ages only while nothing is added. `AbsentKeysTest.KeysAgeOnlyWhileNoMoreAreAdded` fails without this.

The bug was found, and the fix first written, in 67cd2af, which did not land.
