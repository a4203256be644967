# Servers without the command `ONCE` refused the library's writes

- Row: P23
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: at such a server these writes take two round trips, and one whose reply is lost is `kUncertain`

After a rollback to servers of 2cf2ea0, every write but `Set` and `Delete` was refused with `unknown command 'ONCE'`.

The library now answers that error as it does [a deletion's `OOM`](bug-a-full-cluster-refused-deletions-through-the-proxy.md): it sends the
write without its name, and never again after an attempt that may have been applied. A command that the old server does not have at all is
still refused.

`AServerThatLacksOnceGetsTheWriteWithoutIt` was seen to fail without the fix. It uses a scripted server with that program's error text; the
program itself was not run.
