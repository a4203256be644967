# Strangers got logged-in clients evicted

- Row: S8
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

Two thousand strangers who sent one byte each filled the clients' memory. Eviction ranked them together with users, by size and by how long
each had paused, and so closed a user who was amid a transaction.

Connections that have not logged in now go first, until they hold only a sixteenth of the limit. They keep that much so that hoarders among
the users cannot shut out those who are only just connecting.

`ClientMemoryTest.StrangersGoBeforeAUserWhoHasPaused` fails without the fix. `HoardersGoBeforeOneWhoIsJustConnecting` guards the sixteenth.
