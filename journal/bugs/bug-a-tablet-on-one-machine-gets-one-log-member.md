# A tablet on one machine gets only one log member

- Row: none
- State: fixed
- Found by: an independent model tester of the fix of J3
- Cost: when the third machine is back, all such tablets begin a copy at once, as in a repair, and take one more epoch; not measured

Three machines had three servers each, and two of them rebooted. With all nine servers up again, writes were acknowledged on two machines for 4.5 s, until the copies had been parted. Beside a broken link it was 4.1 s, and once 39 s. The status showed that; no crash was made.

All the copies had been on one machine, and `ChooseLogMembers` seats only one server. The recorded map has no way to name two.

`KeepWritesOnThreeMachines` did see each of those maps. But its last check, which was to refuse writes whatever else had failed, asked only whether the seat was filled. It assumed that the copies were on two machines.

Now it first replaces one backup of such a tablet by a server with room on a second machine. The backup stays a donor. The log member is then chosen as for any tablet on two, beside a broken link too, and both changes are recorded in one map.
A tablet that is still on one machine after that, while two others are in reach, refuses writes.

Refusing in every case would have been an outage of those seconds at each reboot. A second log member would have changed the recorded map, and what a standby of 0.2.0 is told. We built neither.

The tests are the fixture `TwoReboots` and `Hubs.TheRebootOfTheirMachinePutsNoWriteOnTwo`.
