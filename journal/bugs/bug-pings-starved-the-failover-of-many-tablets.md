# Pings starved the failover of thousands of tablets

- Row: H1
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: the pager's threads compete with the shards as batch threads, whose effect on latency is not measured; a server logs at most 256 tablets for each map

`test_two_crashes_in_the_largest_map_are_survived_within_2_s` failed on a busy machine, and with a fifth of a CPU for each survivor the failover did not end at all. There were three causes.

**Pings filled the links.** Every 50 ms a ping listed all the tablets that two shards share, whether or not the last had been answered. Pings overtake other messages, and the receiver read 64 KiB in a turn, so seals
and installs never left. Now a list of more than 256 tablets is not sent again until it, or a later ping, is answered. The pings in between list nothing, so silence is noticed as before. A turn reads up to 1 MiB of an urgent link,
and a repeated seal is dropped while the first still waits. `ManyTabletsTest` in `src/shard/many_tablets_test.cc` shows the pings.

**A killed server could not exit.** A process ends only when each of its threads has run once more, and the pager's were in the idle class. They are now batch threads, which do not take a core when they wake, and they still yield after every 32 KiB.
`test_a_killed_server_needs_no_idle_core_to_exit_and_its_pager_holds_no_socket` shows it. Changing class only while the pager works is not possible, since an unprivileged thread may not leave the idle class.

**Too much was linear in the tablets.** A profile showed passes over all replicas for each ping, each pong, each load report and three times in each tick. The shard now keeps the list that it shares with each peer until the next install or seal,
and a list of the owners that have not started. The map is searched through an array of slots, and the log of a new map builds no trees. With 6,144 tablets an idle server took 17 to 20% of a core before these changes, and 6 to 10% after.

With 32 cores at a load average of 100 to 120, five failovers took 1.16, 1.39, 1.68, 2.06 and 2.21 s, of which the test's own client needs 0.2 to 0.4 s for each reading of the map. Beside them, the old program's first run did not heal within 60 s.
The review's script, which gives each survivor a fifth of a CPU, now ends in 2.9 s.

A tick, a report and the choice of the next fills still look at every replica. Holding a repair back while a second server has hung up would save one round of proposals. It was not done, because it could add that wait to the failover of a silent crash, which has none to spare.
