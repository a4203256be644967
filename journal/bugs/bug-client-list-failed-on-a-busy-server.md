# `CLIENT LIST` and `CLIENT KILL` failed with thousands of connections

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: none

With 6,000 connections on two threads `CLIENT LIST` always got `TRYAGAIN`. So did `CLIENT KILL`, though it had closed its victim.

A command that the meter stops is run again from the lane of costly requests, and that path did not set the deadline of the procedure that the command began.
The deadline is now set where every such command is run. A `CLIENT KILL` that really times out gets `UNCERTAIN`, since some threads have acted.

`test_thousands_of_connections_are_listed_and_killed` fails without the fix.
