# A watched EXEC got MOVED behind a redirected command

- Row: none
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: none

After `WATCH` and a move, a pipeline had a `GET` and then the transaction. The `GET` got `MOVED`, which stopped the rest of its slot with the same reply. A client that followed it sent the transaction without its watch. No release had this.

The executor turned its own redirect into nil, but a stopped request never reaches it. `Session::NoteReply` sees every reply, and now turns `MOVED` into nil as it does `TRYAGAIN` and `CLUSTERDOWN`.
The test is `test_a_watched_exec_behind_a_redirected_command_is_nil`.
