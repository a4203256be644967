# A server without a map said OK to FLUSHALL, and gave an empty scan

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: the three commands get `TRYAGAIN` before `gimbal init`, as requests for keys do

A server that had not heard from a coordinator yet found no slots of its own in its empty map. So it answered `OK` to `FLUSHALL`, an
empty list to `SCAN` and 0 to `DBSIZE`, although it might be about to serve the keys on its disk. This was suspected from reading, and the test below reproduced it.

All three now answer `TRYAGAIN` until the map has tablets. `Sweeps.ANodeWithoutAMapRefusesThem` fails without the fix.
