# An empty setting in quotes was taken

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: a settings file with such a line no longer starts a program

`data-dir = ""`, as a template leaves it, started a server that saved nothing: the pattern demanded a character only of a value without quotes. An empty value is now refused after the quotes are taken off.
The test is the last case of `test_a_bad_setting_is_refused_with_its_line`.
