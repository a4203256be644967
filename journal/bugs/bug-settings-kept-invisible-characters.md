# Settings kept invisible characters

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: such a line no longer starts a program

Only three invisible characters were refused. With another one, or with curly quotes, `data-dir` named a new and empty folder. `threads = 010` was 8, and `~/data` made a folder named `~`.
The table now has Unicode's other spaces and the usual marks of direction and joining. A setting must be UTF-8, and is refused for the other three mistakes.
The test is `test_a_setting_that_is_not_what_it_looks_like_is_refused`.
