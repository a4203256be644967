# A comment at the top of a file became the token

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a cluster whose peer secret was such a comment needs a shutdown to change it

With `# Ansible managed` on the first line of the token's file, that comment was the token, and the real one got 401. Gimbal's own commands read the same line, so nothing showed it.
The same held for the peer secret and for passwords.

A first line that is a comment is now an error, and so is any later line that is not one. Skipping comments was rejected: it would silently change the secret in the middle of a rolling upgrade.

`test_a_files_heading_is_not_taken_for_its_secret` fails without the fix.
