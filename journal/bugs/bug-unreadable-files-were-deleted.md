# A server that could not read its files started empty and deleted them

- Row: L5
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a server with one unreadable file no longer starts by itself

After a shutdown the files were given wrong permissions, as after a copy. The servers started with an alarm and no data, and their first
block removed the files, which were the only copy.

The loader took a failed read for a gap, like damage, and the scribe removes every file that no loaded copy needs. A folder that could not be
listed was treated as empty. Damage cannot be mended, but a failed read usually can. Now either failure ends the load with a refusal, and the
server exits with 1 and names the file before any shard has spoken or written. This is the path that data which does not fit already took.

`test_a_server_refuses_files_that_it_cannot_read_or_that_are_not_its_own` shows it, and was seen to fail without the fix.
A server whose disk has a bad sector now needs an operator, who starts it on an empty folder while the cluster is healthy.
