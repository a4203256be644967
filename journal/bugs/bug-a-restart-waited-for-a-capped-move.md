# A rolling restart waited for an unrelated capped move

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: none

`gimbal restart s1 s2` stopped after s1 for as long as a capped move between other servers lasted, while s1's `/readyz` answered 200.

The command waited for the status's `replicated`, which does not count a move's donors. It now counts them, as the probe does, and its progress says how many tablets lack a copy. `gimbal recover` had the same wait, and shares the fix.
We left `replicated` and `healthy` as they were, since scripts may wait on them for the end of a move.

`test_a_restart_does_not_wait_for_a_capped_move_between_other_servers` failed before. The case of `gimbal recover` has no test.
