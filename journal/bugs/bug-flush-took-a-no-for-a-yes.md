# `gimbal flush --yes=false` emptied the cluster

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: `--name=` with no value is refused by every command

The flag was required, and its value was never read. `--yes=`, as an unset variable leaves it, is a plain `--yes` to CLI11, and so are `--force=` and `--insecure=`.
The value now counts, and the program refuses any `--name=` before it parses. The test is `test_a_flush_needs_a_yes_that_says_yes`.
