# A vertical tab or a form feed ends a word of an inline command

- Row: 19
- State: fixed
- Found by: an independent model tester of the tools
- Cost: none

`gimbal import --file` stored two elements for `RPUSH list one<VT>two`, and dropped the form feed at the end of a value. It exited with 0. Redis keeps both bytes.
The tester saw the same for inline commands at a server and at the proxy, and in 0.2.0.

`TakeWord` in `src/command/request_parser.cc` ends a bare word at any white space, and Redis only at a space, a tab or the end of a line.

A word now ends where Redis ends it. `test_only_spaces_and_tabs_end_a_word_in_an_import` fails without that.
