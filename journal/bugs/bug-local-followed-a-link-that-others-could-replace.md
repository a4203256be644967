# `gimbal local` followed a link that others could replace

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: none

With `--dir` a link to a link in a folder that anybody could write, `down` followed both. So another user could choose which of this user's clusters it stopped.

Only the given path and the final one were checked. The way to each link's target is now checked as the link is met.

`test_a_link_that_another_user_could_replace_is_not_followed` fails without the fix.
