# A user's line without a password took its next word for it

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: a password may no longer begin with `~`

`ads read-write $UNSET +@scripting` was loaded, and anybody could log in with `+@scripting`. With a limit or a pattern in that place, the limit was dropped too. Only `~…*` was caught.

A password that reads as any of a line's options is now an error, which stops a start and leaves a reload without effect. A real password that begins with `~` cannot be told from a pattern.

`test_an_option_is_not_taken_for_a_missing_password` fails without the fix.
