# A paused server left its tablets, but never restarted

- Row: none
- State: fixed
- Found by: a model developer, from a test that failed 6 times in 24 on a crowded machine
- Cost: none

`gimbal restart` was given for a server that was paused. When it went on, it handed its tablets over and stopped serving, but its process stayed, and the command never ended.

It read two maps in one turn: the one with the order, and the one that ended the plan because it had been silent. The shard began to leave at the first. Its thread looked for the order only at the end of the turn, and found none.
The shard now remembers the order as it applies each map.

`RestartedShardTest.KeepsAnOrderToRestartThatEndsInTheSameTurn` fails without the fix. `test_a_restart_outlasts_a_stall_of_its_server` showed it at times.
