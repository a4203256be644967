# A restarted server has no room for its changes

- Row: none
- State: open
- Found by: an independent model tester of the latest fixes
- Cost: none yet

A slot of 190 MB was on servers of 256M. During a restart, a quarter of its keys was deleted and a quarter overwritten. 45 s later the tablet still had two complete copies. Writes worked.

The stand-in's changes do not fit beside the loaded copy. That used to be freed after 10 s, which healed the tablet but [let two crashes lose it](bug-a-restarted-server-freed-the-third-copy.md). So c2fd27b4 stays.
Left to try: applying the changes in place. `tests/open/scripts/restarted_server_never_frees_its_copy.py` shows it.
