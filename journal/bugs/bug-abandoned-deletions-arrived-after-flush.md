# Deletions that `gimbal flush` had given up on arrived after it had finished

- Row: L17
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: when a connection fails with writes unanswered, `flush`, `restore` and `import` wait until about 5 s after they sent them

After a cut of 7 s, `gimbal flush` closed a silent connection, repeated its commands on a new one and exited with 0. The kernel went on
retransmitting the first ones, which then deleted keys that had been written since. `restore` and `import` sent their writes in the same way.

Now each batch of writes follows a [deadline on the server's clock](bug-a-delayed-repeat-ran-as-a-new-write.md), of 5 s and a little more for
each byte. If the batch goes unanswered, the tool does nothing more until that has passed. So a lost attempt has either run before its
repeat, or will never run. Connections are also reset when they are closed, which is all that protects a server of an older release.

`ONCE` was not used. Its records need memory, which a cluster that is being flushed may not have, and they would not stop an attempt that
is more than 75 s late.

`test_import_repeats_an_unanswered_write_only_after_its_deadline` was seen to fail with the old program.
