# The swarm of full clusters overwrote its own ballast

- Row: none
- State: fixed
- Found by: the simulator, with fresh seed 7100015
- Cost: none

The judge read a record back and found 225 bytes where it had stored 6,483. The trace shows a second, acknowledged `SET` of that key, from the swarm itself.
It tops each tablet up with more ballast, whose keys were numbered from 1 again, and so could meet a key of the first.

The later ballast now has another name, of the same length. The judge reads back the same records as before.
